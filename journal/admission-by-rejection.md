# Admission by rejection

[Shares](admission.md) have superseded this design. `fee8dc17` is the last commit with all of it.

**Problem.** With a connection per bank, twice the capacity collapsed a region, and it stayed slow after the load fell. Every limit of the SDK was per connection, and the pool took over 3 s of signature checks.

**Method.** `kestrel bench` with `overload-own-connections.toml` (400 banks, one signature per transfer) and `feeds-burst.toml` (1,000 banks with feeds), side by side on a virtual machine with 32 AMD EPYC cores and tmpfs.
In each, `taskset` gave Frankfurt's four voters 4 cores, the other eight replicas 2, and the banks 6. That machine carries 13,000 to 18,000 single signatures a second, so the steps to 18,000 and 60,000 are about 1.2 and 4 times its capacity.

## What multiplied the load

Temporary counters in the SDK counted the calls. These are the highest rates per second over 5 s, in one run each.

| | 0.5.0, single | 0.5.0, feeds | with admission, single | with admission, feeds |
| --- | --- | --- | --- | --- |
| signed requests | 15,865 | 9,443 | 16,531 | 6,502 |
| `Submit` calls | **45,989** | **34,050** | 19,103 | 9,810 |
| answered with `EXPIRED` | 40,659 | 27,738 | under 90 | under 90 |
| look-ups and proofs of absence | 967 | 1,377 | under 90 | under 90 |
| feed probes and backward pages; 1,000 without load | | 2,278 | | 1,476 |
| feed scans | | 3,818 | | under 90 |
| new connections | under 90 | 799 | under 90 | under 90 |
| fallbacks to another region | 0 | 189 | 0 | 0 |

Resends were the loop: 3 to 15 calls per signed request. The cap on probes did not apply to a voter that was silent or penalized, and under load every voter is both. The calls then queued until they had expired.
We had guessed that look-ups and the feeds' catch-up mattered as much. They, and the fallback, followed the stall and went away with it, so `Router` and the feeds' code have no new rule.

## Decision

- **The receiver** keeps a window of uncertified work: the measured rate of completions times a target delay. The rest waits in a fair queue, where no peer has seen it. A bank that keeps missing its turn gets `OVERLOADED`.
- **The leader** checks each receiver's requests in order. Its round-robin by bank, its drop beyond 512 queued checks and the rule of 256 overdue requests are deleted. 2cd58094 has them.
- **The SDK** has no limit until that answer, so latency below the capacity is unchanged. Then it has a window per bank, with additive increase and multiplicative decrease. Its retries share one budget.

Rejecting without a queue was not built. Every burst and every change of leader would have cut all banks' windows.

## Each change by itself

Simulated, with 1,000 checks a second and 100 connections (`SeparateClientsOverloadTest`). Saved per second in the first and second 5 s of the overload:

| | twice the capacity | ten times | changes of leader |
| --- | --- | --- | --- |
| neither | 551, 463 | 173, 0 | 3 and 4 |
| the SDK alone | 796, 0 | 373, 0 | 4 and 3 |
| both | over 900 | over 900 | 0 |

On real processes, admission alone, with the old SDK, saved 7,000 to 10,200 a second in one run. The replicas answered 87,500 rejections a second. It saved all of the feeds' burst, with a median of 2.8 s at worst.
The SDK's window and its budget were not timed apart.

## Result

Three alternating runs of 2cd58094 and of the code with both changes. That code also has the [three stages](../docs/architecture.md#stages). An earlier run without them saved 11,500 to 18,400 and 99.2% of the burst, so they are not the cause.
One run of the new code on single signatures is left out: it saved 42,000 a second and printed no summary, so its processes were evidently not confined, and its check of the history was not read.

| single signatures | 0.5.0 | new, two runs |
| --- | --- | --- |
| median at 6,000/s and at 9,000/s, ms | 251 to 270; 300 to 353 | 263 to 300; 304 to 346 |
| saved per second in each 4 s, at 18,000 offered | 1,500 to 8,300 | 12,300 to 18,000 |
| at 60,000 offered | 4,900 to 8,000 | 13,600 to 18,600 |
| median 3 s after the end, ms | 5,616 to 7,828 | 262, 273 |
| leaders deposed | 3 to 6 | 0, and one handover |

| burst with feeds | 0.5.0 | new, three runs |
| --- | --- | --- |
| saved | 68 to 80% | 98.1 to 99.97% |
| unknown outcomes | 118,000 to 130,000 | 0 |
| credits in a feed | 46 to 58% | all |
| median 3 s after the end, ms | 7,000 or more | 312 to 356 |
| leaders deposed in Frankfurt | 2 to 3 | 0, and one handover |

## What failed

| attempt | result |
| --- | --- |
| Learning the base delay while the window is small | The sample includes the other receivers' queues, so all targets rose together. Certification took 597 ms, and leaders were deposed. |
| A limit of exactly rate × target | The leader's own clients have the shortest path, and can displace the others. A small constant is now added. |
| A target that grows with the event loop's lag | The window causes the lag. It reached 11,392 requests at a target of 584 ms, beyond the leader's quota for a peer, and deposed two leaders. Lag now excuses only a small window. |
| The same cap for slow disks, and shrinking on a timeout | With syncs of 500 ms the worst latency was 4.0 s, against a limit of 2.5. Only completions measure now. |
| Rejecting only a bank that was passed over | A step of ten times stalled admission, so 4.4 s of work were signed before the first rejection. A long queue now counts too. |
| Letting an unsent transfer wait 4 s, as in a stall | Outcomes took up to 6.3 s. |
| Delaying a follower's resends by the target, but not its suspicion | One leader was deposed in one run. None was in five runs with both, but no simulator test shows the difference. |
| Charging every resend after a timeout to the budget | After an outage of 8 s the pools had dropped all requests, and most expired before their resend (`DiskFaultTest`). A resend after 5 s is free. |

## Slow rounds are no overload

The first version [refused 1,711 transfers of the main job](main-job-with-stages.md), on machines that were 40% busy. One leader's agreements took 98 ms, so certification exceeded the target however little was admitted, and the windows shrank to their minimum.
In the simulator, 25 ms on each message made it refuse 10,737 transfers at 3,000 a second, with no shortage of CPU (`slowRoundsAreNoOverload`).

| attempt | result |
| --- | --- |
| A target of at least five rounds | It passes that test. But in a real overload the rounds wait for the checks, so a larger window lengthens them: goodput fell to 659 of 1,000 with a killed leader. |
| **A target of at least eight commit phases,** from a voter's lock to the certificate | That phase waits for no check. All tests of overload pass. Like the lag, it excuses only a small window. |

## What still limits it

- **The first 4 s of a step** saved as little as 68% of the best rate. Rejections cost about as much as reading the request, and each bank learns its share only from them. A share that the region announces would avoid both.
- **The leader handed over once in every run.** Probably a pause of 200 ms counts as an impairment before the median CPU pressure has risen. That was not traced.
- **The p99 in the burst** is 0.8 to 2.8 s in the seconds without refusals, and up to 1.9% were refused. By inference those are the largest banks' transfers: shares are equal in cost, and a large request waits many turns. Small banks' outcomes were checked only in the simulator.
- **Clients of 0.5.0,** and the TypeScript client, do not slow down. A replica would have to stop reading their sessions.
- **Reads and feeds have no admission by delay,** and answers to reservations no priority. Resends after `QUOTA_EXCEEDED` or another failure have only their backoff.
- `RequestWindow`, `BankWindow` and `BankThrottle` remain. The last two bound bytes on slow links, which admission does not measure.
