# A member that floods its peers slows them

**Found by** a model-run [review of the protocol code](../review.md), by reading.

**Symptom.** A script with a voter's identity key sent frames to another voter of four as fast as it could. Empty messages raised the median latency from 40 to 365 ms.

**Cause.** Only signature checks had a budget. Reading, decoding and handling had none, and they run on the replica thread.

**Fix.** The transport charges each member for its bytes and frames, and pauses its connection beyond 256 MiB or 32,768 frames a second. That loses no message, and does not depend on the machine's speed.
Excess messages in datagrams are dropped. An undecodable message also uses up the budget of its topic, as a forged one does.

| flood | replica thread's CPU before | after |
| --- | --- | --- |
| none | 13 to 16% | 11 to 13% |
| empty messages | 87% | 19% |
| control messages of 13 bytes | 77% | 14% |
| requests for proofs | 79% | 15% |
| keepalives | 81% | 11% |
| invalid messages of 4 MiB | 51% | 44% |

These are single runs of 6 s, with all processes on three busy cores. The median under empty messages fell to 107 ms, and to 38 ms in a second run. The other floods did not raise it, before or after.

**Cost.** One member delivers at most 256 MiB a second on a connection. A liar with such a link can still have that much decrypted.

**Tests.** `LinkTableTest` and `FloodingPeerTest.decodingStaysWithinABudgetOfThePeer`.
