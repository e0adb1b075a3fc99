# The API stage

**Problem.** Sessions, proofs and signed statements ran on the thread that votes and executes. 26 classes of the API read the live `Ledger`, and others the chains and the pools.
Several answers were right only because nothing could happen between two such reads. The API now has its own queue, and any of the three stages may lag by seconds.

## What crosses

| direction | message | bound |
| --- | --- | --- |
| from execution | Per cut, an `ApiView` (governance, banks, auditors, execution point) and the own batches. The tree head follows once it is hashed. | 524,288 entries or 2,048 messages. Then cuts are skipped. |
| from ordering | A `WriteStatus` every 100 ms. The reply has the commit latency, and whether clients await receipts. | One in flight. |
| to ordering | Requests and commands. An accepted new request gets no reply. | 64 MiB. Then `OVERLOADED`. |
| to either | Queries: functions of `ApiToOrdering` or `ApiToExecution`, through `StageQueries`. | A cost of 4,096 look-ups in flight. Others wait in the API, and fail as `BEHIND` after 2 s. |

A login, a submission, its receipt and a running feed need no query. A query of execution runs between two cuts, and its reply follows that state's view. So the step that receives a reply sees the state that was read.

## Why no lag makes an answer wrong

| answer | argument |
| --- | --- |
| An ID is absent. | The API asks ordering for the chain's time and the unexecuted batches, then execution for the coverage and the bank's home, and then reads the index. Ordering calls a batch executed only after execution has indexed it, so a key is in at least one reading. A position beyond the view stays undecided. |
| A read is current. | Ordering reads its lock after the call has arrived. The view must then reach the next height. |
| A group has expired. | The time is the view's, and the index is read later. An old view can only withhold the statement. |
| A submission gets its receipts. | Its waits exist before the request is sent. Execution sends a cut to ordering before the API, so the pool knows each key that the API had passed. |
| A command is rejected. | Ordering assesses it first, and execution second. The view then includes what both had seen, and an entry in it takes precedence over any refusal: a command that has just executed fails every check. |
| A disk may be released. | The confirmations and the listed members are of one query's state. |

`ApiLagTest` and `ApiStallTest` delay and stall each stage. `ApiStageMutations` reverses the first order, takes the second height from the view, and removes the last precedence.

## Choices

- **A slow API skips cuts, and never pauses execution.** Pausing is simpler, but lets one replica's clients hold back its votes. After a skip, open submissions fail as after a snapshot, and feeds get their newest entry.
  Each query first sends the skipped view, or its reply would be ahead of it.
- **A silent ordering stage refuses writes.** With one thread, a hung replica pushed no states, and clients left. The API would now go on pushing a healthy status. It refuses after 8 of its own ticks without one; ticks and not time, so that a paused process refuses nothing when it resumes.
- **An account's owner is a query.** The quota of a read depends on it, but only in a session with several principals. Such a read is charged after one more round trip.
  A table of owners in the view would take about 20 bytes per account, beside a state of 60. A `RegistryView` has no index, and retains copied pages. Neither was built.
- **Execution hashes every cut that adds entries, and the API selects among the heads.** The selection needs ordering's lag, which only the API receives.
- **One interface of queries, instead of a read-only face of `Ledger`.** Half of the queries concern the index and state transfer, and the adapter keeps dry runs out of the API's module.

## What failed

- **Assessing a command and offering it had been one step.** Nine concurrent commands all passed the check of the heap before any had reserved its room. Ordering now repeats that check as it takes a command.
- **No import showed the archive's loader.** `EntryTask` reaches it through the entry store. The API's reads and ordering's checks of returns entered it from their stages, and continued on execution: a data race with real threads, and invisible in the simulator.
  `Workers.callExecution` now makes both hops, and the simulator fails any frame that is sent outside the API stage. `ArchiveTest` fails that check without the fix.
- **A port of 16 MiB for requests** refused a burst that the limit of waiting requests admits. Both hold the same objects, so they now have the same limit.

## Idle sessions and signatures

Each tick had visited every session twice, for its interval and its unsent ranges, and every feed once. A timing wheel, a set of the sending sessions, and a set of the overflowed feeds replace those scans.

| 10,000 idle sessions without feeds | CPU time per tick of 250 ms, median of 8 |
| --- | --- |
| with the scans | 2.0 ms (1.1 to 4.5) |
| without, in two runs | 0.8 and 0.6 ms |

That is the simulator's thread with the sessions less without them, on a loaded machine; the noise of one sample exceeds 1 ms. What remains includes 1,000 state pushes per tick, which the protocol requires.

Statements are signed on the workers of their read's quota, which takes [about 25 µs](reads-and-writes.md) per statement off the stage. Its gain was not measured by itself. Checkpoints, absences and logins are still signed or verified on the stage.

## Several API threads

A `ClientService` holds only immutable views and its own ports, and the rate limit of leader moves is ordering's. So a second instance needs a second set of ports, and these changes:

- The `Principal` quotas, `CallMemory` and the limits of `Submissions` and `ReadAdmission` are per instance. Assign sessions by principal, or divide the limits.
- One instance must own `CheckpointCertifier` and `BalanceIndexer`, and pass on the certified checkpoints, since peers keep one subscription per replica.
- Each instance would scan every entry for its feeds.
