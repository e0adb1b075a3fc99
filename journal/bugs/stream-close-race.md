# Two invalid frames on one stream stopped a replica

**Found by** an independent, model-run test of the replica's input checks.

**How it showed.** A host without a key sent `call_id=0` and then bytes that are not protobuf. Within about 1,000 streams, the replica exited with `closedStatus can only be set once`.

**Cause.** From the 17th connection on, streams run on the API thread, but the replica thread called `ServerCall.sendMessage` and `close`. The class is not thread-safe, and gRPC closed the same stream on the API thread after the parse error. Any exception on the replica thread is fatal.

**Fix.** `CallWriter` runs every method of the call on the connection's thread. An exception there closes the connection. Frames on their way to that thread count toward the session's backlog and the limit on buffers.

**Cost.** One task per frame for connections on the API thread, which in exchange serializes the frame. Not measured.

**Test.** `SessionStreamTest`.
