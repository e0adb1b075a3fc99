# A command never reached the second address of a name

**Found by** an independent, model-run test of the core.

**Symptom.** Each voter's name had two addresses, and the first dropped packets. Every `kestrel transfer submit` was refused as unreachable after 8.5 s.

**Cause.** Only a process's [second dial](only-first-address-dialed.md) went on to the next address in time, and the command ended with the first.

**A first fix** gave each address 4 s in the first dial. A command was still refused if two addresses of a quorum's names dropped packets, and now also if it started in an outage of 4 to 8 s.

**Fix.** The first dial of a name has no timeout per address. After 2 s without an answer, `HedgedStream` starts a second one beside it, which gives each address 1.5 s, and keeps the one that answers first.
gRPC itself dials concurrently only with experimental, JVM-wide flags, and its `round_robin` policy would keep a connection to every address.

**Cost.** A handshake with a host name that takes over 2 s is made twice. One address that drops packets costs 3.5 s, and each further one 1.5 s, so four of them still exceed the 8 s after which a new client must refuse.

**Tests.** `HedgedStreamTest`, and `GrpcConnectionTest.reachesTheThirdAddressOfANameWhoseFirstTwoDropPackets`.
