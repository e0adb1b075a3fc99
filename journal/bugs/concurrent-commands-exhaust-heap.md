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
A voter abstains from a lower limit than its own if the commands do not fit it, so that a leader cannot censor them. Every voter accepts a higher one, so unequal heaps halt nothing.
`StateSize` has the estimates, with 200 bytes for each agent or account of the directory.

**Cost.** A payload version, of 9 more bytes in such a batch. The bug stays in a network until it activates version 5.
Heaps below the default are protected only up to the default limit. A lying leader can name no limit, and so order commands that the operators have signed and a voter has refused.

**Tests.** `ConcurrentGrowthTest`, whose case under rules 4 is an expected failure, `StateSizeTest` and `StateCapacityTest`.
