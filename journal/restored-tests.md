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

## Not restored

An independent, model-run review compared each test above with its form in 0.3.0. It judged three to be still weaker:

- The kill under traffic no longer requires that the voters replace the leader, nor that the first call is saved. Only the variant without traffic does.
- `PeerMessageFuzzTest` allows the busy replica 1.5 MiB more than the idle one, which the old bound did not. The review found 3 MiB there, of which 1 MB is used.
- `HeapLimiterTest` allows 512 MiB against 288, since [the product's limit rose](mass-expiry.md).

Two more keep their weaker form:

- `ExchangeSimulationTest.replacingEveryFollowerInterruptsNoStream` allows one batch interval, which was 10 ms and is now 20 by default. At 20 ms, the highest latency of São Paulo is 246 ms without replacements, and 244, 260 and 259 with them.
  Ten control phases without a replacement had 243 to 244 ms, so the replacement does cause the 14 ms. It is less than one interval, and its cause was not traced.
- A current read takes as long as a transfer, not 20 ms. The lease that made it fast trusted clocks, and [gave stale answers](current-reads.md).
