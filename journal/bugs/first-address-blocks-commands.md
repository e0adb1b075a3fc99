# A command never reached the second address of a name

**Found by** an independent, model-run test of the core.

**Symptom.** Each voter's name had two addresses, and the first dropped packets. Every `kestrel transfer submit` was refused as unreachable after 8.5 s.

**Cause.** Only a process's [second dial](only-first-address-dialed.md) went on to the next address in time, and the command ended with the first.

**Fix.** The first dial gives each address 4 s, half of the session's timeout. A handshake takes over two round trips, so a link with a longer round trip failed anyway.

**Cost.** Such a command takes 4 s longer. It is still refused if the first two addresses of a quorum's names drop packets; a client that keeps running passes them in its second dial.
An independent, model-run test found a further cost: a command that starts in an outage of 4 to 8 s is now refused if the voters have host names. That refusal is true, and a retry succeeds, so the fix stays.

**Tests.** `GrpcConnectionTest.abandonsAnAddressOfANameEarlyOnlyAfterAnUnansweredDial` now requires the first dial's timeout too.
