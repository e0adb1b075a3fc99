# Concurrent commands passed the check of the state's size

**Found by** an independent, model-run test of limits, on real processes.

**Symptom.** Seven voters each took seven commands of 262,144 accounts at the same moment. None was refused, and four to six voters ran out of memory.

**Cause.** [Only the voter that took a command checked it](accounts-exhaust-heap.md), before it had heard of the others'. Directory entries were not counted at all.

**Options.**

| option | result |
| --- | --- |
| The leader checks before it proposes | Each region's leader can fill the free space at once. |
| Reserve the space at a quorum of a majority of the regions | A new protocol, with a tie-break, that a replica of 0.4.0 does not answer. |
| A limit in the ledger, which operators raise | A larger heap would no longer be enough, against the manual. |
| Fail a command whose sequence number others have overtaken | Proposals that collect signatures for days would fail in every large ledger. |
| A batch names its leader's limit (chosen) | Exact in all regions. Needs rules version 5. |

**Fix.** A batch with a command that grows the state has `maxStateBytes`, and execution drops a command beyond it. A dropped command has no entry, so an audit needs no limit.
The voter that took it answers `capacity_exceeded` once no batch of its region can still hold it. A leader's limit is at least that of the default heap.
`StateSize` has the estimates, with 200 bytes for each agent or account of the directory.

**Cost.** A payload version, of 9 more bytes in such a batch. The bug stays in a network until it activates version 5.
Heaps below the default are protected only up to the default limit.

**The first version let a liar name no limit,** because every voter accepted a higher limit than its own. It abstained from a lower one instead, so each smaller leader cost a timeout. Both were found by reading. Now:

- A leader names the default limit if the commands fit it, and otherwise what they need plus 32 MiB, up to its own.
- A voter abstains from a limit above its own, and accepts every other from the default's on.
- If a certified limit drops a command that fits a voter's heap, that voter suspects the leader afterwards. A liar so cannot censor, and nothing stalls.
- A command that has outlasted a leader gets the default limit and causes no suspicion, until its reservation ends after 20 s. Without that, two large and two small heaps would replace each other's leaders for as long as it is resent.

With unequal heaps, such a command still costs one view in 20 s. That cannot be zero: a correct leader with a small heap does exactly what a censor does. A command beyond the default limit that meets an unrelated change of leader is dropped, and must be submitted again.

**Tests.** `ConcurrentGrowthTest`, whose case under rules 4 is an expected failure, `StateSizeTest`, `StateCapacityTest` and `StateLimitTest`.
