# A region that was retired while frozen confirmed stale reads

**Found by** a model-run review, and reproduced in the simulator.

**Symptom.** All voters of a region were frozen, like paused virtual machines. It was retired, and its successor saved a transfer. After the voters resumed, a new client got a ledger without that transfer as current.

**Cause.** The [lease](retired-region-current-read.md) of 3 s used the monotonic clock, which had stopped with the machine.

| option | result |
| --- | --- |
| Always wait for a batch from after the call | Needs no clock, but adds two heartbeats and a wide-area round to every read. Not built. |
| Compare the client's clock with the chain time | Chain time stays ahead for hours after a clock fault, and a lying leader can hold it 12 s behind. Not built. |
| Also use the voter's wall clock | Covers only machines that set it as they resume. |
| **Use the lease while three clocks agree, and else wait for a later batch** | |

**Fix.** `ConfirmProgress` carries the client's wall clock. Its lead over the voter's shortens the lease, and a step of the voter's wall clock voids it.
A batch whose parent arrived after the call always counts, so a wrong clock costs time, and never makes a read stale.

**Cost.** A client whose clock is over about 2 s ahead of its region waits for that batch at each read. The wait's timeout grew from 2 s to 3 s for it.

**That fix was incomplete.** The lease stayed wrong if the client's clock lost the same time as those of a quorum of the voters, as when one frozen host runs them all.
The lease and all three clocks are gone: every read now [waits for a later batch](../current-reads.md#reads-without-a-clock).

**Tests.** `CurrentReadTest.callsNoReadCurrentIfNoClockRevealsTheFreeze` and `callsNoReadCurrentAtAHomeThatWasRetiredWhileFrozen`.
