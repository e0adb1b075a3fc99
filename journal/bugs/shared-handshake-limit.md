# Hosts without a key share the handshake limit with banks

**Found by** a model-run [review of the protocol code](../review.md).

**Symptom.** While one process opened connections as fast as it could, a bank's new session took 1.9 to 3.0 s instead of 0.04 s, in three tries. A read in an open session took 0.03 s at most.

**Cause.** The client port accepts at most 2,000 connections a second, in the order of the kernel's backlog. A bank is known only after its handshake.

**Fix.** An address from which no client has authenticated gets 500 handshakes, and then 10 a second. Its further connections are closed at once, up to 64,000 a second. A proxy has no quota once one of its banks has authenticated.

One process flooded a sandbox's replica from a second loopback address, with 29,000 to 51,000 attempts a second. Each row is one run on a busy machine.

| design | ten handshakes from the banks' address |
| --- | --- |
| no quota | all timed out after 3.5 s |
| 500 handshakes in each second | the same: connections that close at once run on the replica thread, which takes under 500 a second |
| 500, then 10 a second | nine took at most 0.03 s, and one 1.04 s |

**Cost.** A bank that shares its address with a flooding host rarely gets a handshake, unless a client of that address has authenticated since the replica's start. Many addresses together, or a host with a key, can still fill the backlog. That needs a firewall, like a flood of the link.

**Tests.** `ConnectionLimiterTest`.
