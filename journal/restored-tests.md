# Restoring the fault tests that 0.4.0 loosened

A model-run review listed the tests that were weaker in 0.4.0 than in 0.3.0. Each was run in its earlier form on the current code.

| test | the earlier form | now |
| --- | --- | --- |
| `FailoverDeadlineTest`, `GrayFailureDeadlineTest` | Passes with `acceptance_votes` off for every seed. | Every seed runs with the default and with the setting. |
| `SlowDiskTest` | With three regions and syncs of 1 or 2 s, no write is refused any more. | That case is added. It also requires an outcome for every submission. |
| `ApiProgressTest` | Its cases tested a lease that no longer exists. | Their properties are back: a voter whose restart nonce is not certified covers earlier receipts, and from a transfer's first certificate on, a quorum covers it in each millisecond. |
| `CommandExpiryTest` under rules 3 | Fails, since released rules cannot change. | An expected failure. A first version passed for the wrong reason: rules 3 reject a command with a separate clock offset. |
| `ReturningVoterTest`, withheld attestations without any entries | Passes. | Added. |
| `ReturningVoterTest`, overlapping gaps without any entries | Fails with `CATCHING_UP`. Of the three running voters, one has the gap's IDs, and it may be the liar. Without entries or filters, the other two can check nothing, so no safe rule accepts the write. | An expected failure. |
| `ReturningVoterTest`, a kill under traffic | Fails, because the leader stays. The voters refuse a write that no quorum can check, so nothing is overdue. The test had relied on that delay to get a leader with a gap. | The kill under traffic is back. The leader hands over to a voter with a gap, the other region must commit, and the transfer is saved only after the third voter's return. |
| `PeerMessageFuzzTest` | Fails: 2.74 MB against 2.49. Valid read barriers cause a batch per interval, as any reader does, and links are kept for 20 s. | No class is exempt. Valid barriers alone first bring the replica to 2,738,870 bytes. The flood may then add what it could before, half of the idle size. It added nothing. |
| `HeapLimiterTest` | Passes with a peak of 112 MiB, but tests nothing: 48 MiB are no longer promoted. | 96 MiB stay. The bound is a literal, and the peak must reach the limit. |
| `SaturatedDiskTest` | The log no longer compresses arbitrary records, so they take 5 files. | The count has an upper bound again. |
| `BalanceCheck`, `SettlementCheck` | They accepted any failure of a return. | A failed return needs its cause. `DEADLINE_PASSED` is still checked only by `checker/`, since the runner's table has no times. |

## After the reviews

Independent, model-run reviews judged these to be still weaker than before. Their new forms have had no such review.

| test | what it had lost | now |
| --- | --- | --- |
| `ReturningVoterTest`, a kill under traffic | The voters had to replace the leader, and the first call had to be saved. | A new case requires both under traffic. The voter is killed once the leader has admitted the call, since a later call is rightly refused. |
| `PeerMessageFuzzTest` | The bound of 1.5 times the idle size. | A new case has that bound, for every topic but read barriers, which 0.3.0 lacked. The busy case stays. |
| `HeapLimiterTest` | It allowed 512 MiB against 288, since [the limit rose](mass-expiry.md). | Both limits run, with the former margin of 96 MiB. The peaks are 232 and 338 MiB. |
| `StateCapacityTest` | A command that executes although a leader censors it by a low limit. | `StateLimitTest` requires one view and then the execution, which takes 20 s. |
| `LateRequestTest` | Requests that mix commits and payments. | Three cases build one directly. That its payments outlast a doubtful commit is an expected failure again. |
| `CombinedScenario` | Absences without a move, or within 600 ms of one. | The scenario `absences` has those draws. |
| `IndexChecker` | It took an entry's keys from `EntryKeys`. | `RecordedKeys` derives them from the decoded entry. |
| The mutant that trusts a failed sync | A timeout of the campaign counted as its detection. | `EntryStoreTest` must name the lost entries. |

The busy case of `PeerMessageFuzzTest` depends on its schedule. With one more request, the arrays of `LinkArchive` doubled during the flood, which added 2.4 MB. Growing them by an eighth left 0.3 MB, but the busy size at 98% of its bound, so neither was kept.

## Not restored

Two tests keep their weaker form:

- `ExchangeSimulationTest.replacingEveryFollowerInterruptsNoStream` allows one batch interval, which was 10 ms and is now 20 by default. At 20 ms, the highest latency of São Paulo is 246 ms without replacements, and 244, 260 and 259 with them.
  Ten control phases without a replacement had 243 to 244 ms, so the replacement does cause the 14 ms. It is less than one interval, and its cause was not traced.
- A current read takes as long as a transfer, not 20 ms. The lease that made it fast trusted clocks, and [gave stale answers](current-reads.md).
