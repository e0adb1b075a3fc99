# `kestrel bootstrap` took a closed connection for an answer

**Found by** an independent, model-run comparison of the code with the JDK's documentation.

**Symptom.** One of four voters accepted connections and closed them, as a TCP proxy without a backend does. 14 to 18 of 60 handshakes through the bootstrap address failed.

**Cause.** At the end of a stream, `readNBytes(1)` returns an empty array, which counted as a first byte. A reset ended the client's connection too, because one handler covered both sockets.

**Fix.** Any failure of a target's socket before its first byte leads to the next target. That also holds for the second attempt at a silent target, which used to be accepted unseen.

**Test.** `TcpForwarderTest.triesAnotherTargetIfOneEndsTheConnectionWithoutAnAnswer`, for a close and a reset.
