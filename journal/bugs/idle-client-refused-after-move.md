# After a bank's move, an idle client's first payment was refused

**Symptom.** The payment was refused with `UNREACHABLE`, although the new home was well.

**Cause.** The session with the new home opens at the first call. Pending handshakes hold a payment for 8 s, but that time was counted from the start of the connection. A later session had only the 3 s after which a silent voter counts as down.

**Not reproduced on loopback.** With 0.5.0, four moves each followed by 12 s of idleness gave first payments of at most 550 ms. The simulator shows the refusal with handshakes of 5 s, so the cause is inferred from that.

**Fix.** A session with a moved bank's home counts those 8 s from its own start.

**Cost.** If the new home is really down, the first payment is refused after 8 s instead of 3 s.

**Test.** `BankMoveTest.idleClientWaitsForItsFirstHandshakesWithTheNewHome`.
