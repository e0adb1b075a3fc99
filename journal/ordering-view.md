# Ordering's view of execution

In 0.5.0 (2cd58094), over 25 of ordering's classes read the live `Ledger`, and six listeners ran inside the executor, some in the middle of a cut. That is correct only on one thread.
Now execution sends one `CutResult` per cut or restore. It holds an immutable `OrderingView`: the ledger without its accounts, the execution point, the index's coverage and the status of the history.
One task replaces the view, and then updates the commit rule, the pool, the agreement, the exchange and membership, in that order.

## The cost of a view

| part | per cut of payments | after a change |
| --- | --- | --- |
| `Governance` | shared | a command has copied it anyway |
| banks | shared | a changed bank copies the array of references; a new bank also rebuilds the index by ID |
| open reservations, up to 2^20 | an empty delta | 16 bytes per opening or end; all of them after a restore |

`Ledger.createView` on one thread of a shared, saturated machine; the best of seven rounds of a throwaway loop:

| banks | no bank changed | one bank replaced | index rebuilt |
| --- | --- | --- | --- |
| 100 | 50 ns | 0.8 µs | 8 µs |
| 10,000 | 39 ns | 19 µs | 0.2 ms |
| 100,000 | 32 ns | 0.16 ms | 3.6 ms |

Options that were not built:

- **A copy-on-write image of the reservations per cut.** It copies one reference per 16 rows, and the index by position is not part of an image. The delta costs ordering a second table instead, of 24 to 32 bytes per open reservation.
- **Banks as a delta.** Only one consumer could apply it, and the API reads the same views. A cut with a migration costs 19 µs without it.
- **Dry runs as queries to execution.** Validation would wait for execution at every command. A replica's operations touch only `Governance`, and an operator's command is recorded whatever its result, so both run on the view.

## One state

Execution could already pause for a disk, so the safety rules had to tolerate any lag. What is new is that two reads could see different states.

| trap | rule |
| --- | --- |
| A key is neither in the look-up nor among the recent IDs, and pays twice. | The executed height comes from the view, which follows the indexing. The pool forgets IDs only with a result. |
| A moved bank meets the coverage from before a snapshot. | The coverage is in the view. A change without a cut is sent as a whole view, within 100 ms. |
| A reservation below the ledger's size is missing, and so counts as closed. | The delta and the size change in one task. |
| An epoch ends after its decision was withdrawn. | The rule reads the executed height, never the committed one. Ended keys are derived from the same view as the decisions. |
| A migration changes a bank, but not the membership version. | The table of banks invalidates its own copy. |
| A member reports a complete history after a snapshot has left a gap. | The status of the history is in the view too. The first plan pushed it separately, once per tick. |

A worker's look-up can see keys that are newer than the view:

- Keys of the own chain are among the recent IDs since their certification, so the marks are the same.
- Another region records a bank's keys only after a move. That is a command, and execution gets no later cut until ordering has the result.
- After a restore that ordering has yet to see, the gap makes a key unresolved, and never absent. The restore's result drops every pending request.

The first stage of a look-up and `expectLookups` are calls of a thread-safe store. A message for each would cost one per request. The second stage goes through a port, with its own copy of the positions, and learns of a cancellation within a tick.

## Lag counts against nobody

The *view time* is when the oldest unexecuted cut was found committed, or now. A peer may have acted on newer state, so a replica judges only what happened before that time.

| what a lagging follower would do | now |
| --- | --- |
| time out while it waits for a bank's key or a decision | expects no progress until the view time reaches the proposal |
| count that wait as a slow round, once it had ended | starts the round's time again |
| reject a proposal under rules that it has not activated | repeats a failed check once the view time reaches the proposal |
| expect a request whose key the leader knows to be revoked | counts omissions and lateness up to the view time |
| count unexecuted bytes as a violation of the windows | discards that evidence from a lag of 100 ms |
| refuse a return as invalid, and charge its relay | refuses it temporarily |
| complain about the coordinator | measures the time until the commit |
| refuse writes as `NOT_ORDERED`, which blames the network | refuses with `CATCHING_UP`, from a lag of 2.75 s |

Suspending all judgement during any lag would be simpler. But a lasting overload would then protect a censoring leader for ever. With the view time, a constant lag delays the detection by that lag.
Only the check of the windows is suspended altogether.

**A wrong guess:** that the view time was enough. The first test still saw a suspicion just after the follower had caught up. The request with the revoked key stayed in the pool until the next purge, and was by then seconds old.
A suspension was worse: its grace period starts when each replica executes it, so the follower's began after the leader's had ended. A follower now expects neither kind.

**A leader that lags alone** cannot be excused, since a liar could claim the same. It hands over after 200 ms instead, as it does after a pause, unless most voters lag too.

## Limits

- In its first ten seconds, a process does not drain for its lag. If it leads and needs the missing state, its followers replace it after the timeout.
- A voter that does not lag still times out while more than f others wait for their execution. Its suspicion alone replaces nobody, but f + 1 such voters do.
- The threshold of 200 ms is that of a pause. It was not tuned on real processes.

`OrderingLagTest`, `OrderingViewTest` and `OrderingViewMutations` cover these rules.
