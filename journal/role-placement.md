# Placing roles on fast machines

**Problem.** In [the main job](main-job-with-stages.md), the second in which Frankfurt's leader is replaced has a p99 of 1.3 to 3.8 s. And a leader at half speed stays for good.

## The trace

These are the logs, timelines and `/proc/stat` samples of those seven runs.

| runs | the worst second | cause |
| --- | --- | --- |
| the first four | Frankfurt's banks, in the second in which the epoch changes. The other regions' p99 stays under 900 ms, and no role moves. | Not ordering. All banks connect to the joiner then. |
| the last three | Every region, for up to 5 s. The leader and the coordinator change. | The epoch's first leader was the voter with the lowest index, whatever its state. |

In two of those three, that voter's machine had 32 and 37% of steal time. In one it had drained for it a minute earlier, and had the diagnosis `pauses` two seconds before it was chosen.
It was silent for 370 ms, and its successor was replaced too. The third machine had 6% over the whole run, but had also drained earlier.

Draining compared sync times, and only below a CPU pressure of 50%, which a slow machine exceeds. In the last two runs it missed machines with 43, 27, 20, 44, 42 and 26% of steal time for the whole run.
Meanwhile one late timer, or 200 ms of execution's lag, drained voters with 1 to 4%. A leader is the busiest voter, so each of its successors would meet the same fate.

## Decision

1. **A leaving leader hands over when its removal is requested.** Its successor keeps the role through the change of epoch, and the old leader serves its routes until the new ones are as fast.
2. **A view is skipped** if its leader is unreachable, drains, lags, has just started or is leaving. Each voter suspects it at once, so a skip costs one message delay and does not wait for the slow voter.
   The first view of an epoch is skipped too, unless its leader stays.
3. **A voter is slow if it loses time:** steal time as a share of its busy time, or the delays of a thread that only sleeps, whichever is larger. Neither depends on its role.
   It drains if it has lost 500 ms more of the last 1.5 s than half of the voters have. 250 ms more keeps it draining.
4. **A backlog moves only clients.** Execution moves the leader only if it has stopped for 400 ms.

The rule replaces the single pause and the lag of 200 ms, and the separate sync ratios of leaders and followers.

**Liars.** The rotation keeps its order, and a report can only give a turn away. Half of the voters include a correct one, so the fastest correct voter is never slow.
A voter skips only while it sees f + 1 candidates, so a rotation always reaches a correct one. Voters that disagree on the candidates could skip for ever, so they stop after one rotation without a commit.

## Each change by itself

Simulated: regions of 7, 7, 4, 4 and 4, on the reference set-up's links, with two seeds. A figure is the highest latency of any region, in ms. It is 289 without an event.

| event | before | after | by |
| --- | --- | --- | --- |
| f voters of each region, the leader and those after it, run for 50 of every 100 ms: the first 2 s | 405, 449 | 401, 448 | |
| – from then on | 411, 450 | **289, 290** | 3 |
| the coordinating leader is replaced, and its successor is healthy | 292, 291 | 290, 289 | 1 |

`RolePlacementTest` has the other cases, and six mutations. With four consecutive voters of 13 down, a handover commits within 30 ms; each used to take a fifth of the leader's timeout.

Replayed on the steal time of the last four runs, rule 3 drains all 15 machines that lost over 30% of their busy time, 14 of them for at least 67 of the 80 s. It also drains, for part of a run, those that had one bad second.

## On real processes

Frankfurt has 7 voters, and Singapore and Sydney 4. They share 32 virtual AMD EPYC cores with 1,500 banks that have their own connections, at 10,000 transfers/s, with emulated delays.
Frankfurt's leader is replaced at 6 s. From 25 s on, f voters of each region, its leader among them, run for 50 of every 100 ms. `7b04e486` alternated with `d8254a16` and [G1](collector.md), three times. No run violated a promise.

| p99 of a second, ms | before | after |
| --- | --- | --- |
| undisturbed: Frankfurt; Sydney | 230 to 300; 320 to 370 | 220 to 250; 315 to 340 |
| the worst of the replacement: Frankfurt | 344, 294, 260 | 365, 351, 258 |
| – Sydney | 397, 368, 351 | 452, 406, 346 |
| the worst from 3 s after the slowdown: Frankfurt | 343, 317, 354 | **241, 245, 243** |
| – Sydney | 460, 463, 486 | **338, 333, 336** |

The slow voters drained 0.8 s after the slowdown began. Before, only Sydney's leader always did, after 6 s.

**The replacement gained nothing here,** since its successor was healthy anyway. The early handover costs about 15 ms. But the second in which the epoch changes costs up to 130 ms in four of the six runs, before and after.
In a run on four saturated cores, no replica loaded more than one class then. Discarded compiled code and the joiner's start are the suspects; that was not traced.

**Sydney.** Its slow seconds in the seven runs are those in which the other regions were slow too. A new route needs six round trips for its handshakes, and uses TCP meanwhile, which explains the fallback messages that every replica counts.
We expected that to queue the coordinator's chain. In the simulator, with those handshakes and 12,000 transfers/s in Frankfurt, a replacement cost Sydney 2 ms, because the old sender delivers until the new one is as fast. So no routes are opened in advance.

## What was rejected

| option | why not |
| --- | --- |
| Hand over to the fastest voter. | A liar would report itself as the fastest. |
| A timeout vote that names the target view. | It saves one message delay per skipped voter, for a signature per skipped view or a new certificate format. |
| The delay of the ordering thread's tick. | A leader's own load delays it. And a tick of 100 ms falls into step with stops that have the same period, and then measures nothing. |
| Timing a fixed computation. | It would find a slower processor, which only the sync times show now. No run had one. |

**Open.** A container's CPU quota stops the busiest voter first, so under overload its roles can move once to each voter, until most are impaired.
