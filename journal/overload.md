# Overload

**Problem.** Twelve replicas and the clients ran on 4 cores, with one signature per transfer. As the load rose past about 4,500
transfers/s, throughput fell to between 500 and 3,500, and the median latency rose to 10 to 19 s. It was still 10 s at 8 s after the
load had dropped. Every request was signed, sent, checked and, after 750 ms, sent and checked again; proposals waited in the same
queue of checks, so leaders and coordinators were replaced.

**In the SDK.** The cheapest place to wait or to refuse is before the signature: it costs the replicas nothing, and the refusal needs
no proof. A fixed window would be wrong for either a small or a large cluster, so the window follows the measured rate and latency.
It counts requests, not transfers: a bank that waits sends larger requests, so a window that is too small costs little.

**In the pool.** A client need not use the SDK, so the pool must hold by itself. With one bank flooding four voters at four times a
simulated 2,000 checks/s:

| pool | another bank's transfers |
| --- | --- |
| a share of the queue for each bank, checked in arrival order | some not saved |
| and checked in turns, the leader's requests first | all saved, within 1.8 to 2.1 s |

The remaining delay was put down to one batch that holds the flooding bank's quota of 2,048 requests, and the test was rescaled to
8,000 checks/s. That guess was wrong. A trace at 2,000 checks/s showed three changes of leader in 6 s: a follower accepted 2,048 requests
of the bank, the leader took 512 from it and dropped the rest, and the follower suspected the leader of censorship.

| pool, on the later code | another bank's worst latency |
| --- | --- |
| unchanged | 1,153 ms |
| half the quota | 1,278 ms |
| 3 groups of checks at the workers instead of 12 | 1,267 ms |
| a bank with 256 waiting requests is refused while one is 150 ms old (chosen) | 509 ms, and no change of leader |

The rule needs no knowledge of the machine's speed, and does not apply while requests are certified in time. The test floods at both
scales, and now forbids a change of leader. A faster flood delivers more than 512 requests to a voter in its first 150 ms, and
replaced a leader in the test at 8,000 checks/s. A follower therefore also sends the leader its overdue requests again.

**Result on real processes.** 3 clusters of 4 and the clients under `taskset` on 4 cores, tmpfs, 60 banks, one signature per
transfer. The load was 3,000 transfers/s, then 10,000 for 24 s, then 1,500.

| | before the overload | during it | after it |
| --- | --- | --- | --- |
| saved per second | 3,000 | mean 4,100; 2,900 to 5,300 over 2 s | |
| median latency | 370 to 670 ms | 1.3 to 4.4 s | under 300 ms after 6 s |

No outcome was unknown, and the region with a tenth of the load had no refusal. This is one run, on cores that other
work shared (load average about 90 on 32 cores), and the build also had attestations and the stretched batch interval, which the
first measurement lacked. An earlier run with the window but without those two, on an equally busy machine, could not carry its
2,000 transfers/s of warm-up; it saved 2,200 to 4,200 of 13,000 a second, with latency bounded at 7 s.

## Three times the sustainable load, on real processes

**Method.** `kestrel bench workloads/overload.toml` on a virtual machine with 8 AMD EPYC cores and a virtual disk, which ran nothing else. After their start,
`taskset` confined the 12 replicas to four cores and the runner to the other four. The runner used 52 to 67 CPU-seconds in 100 s, so it was
not the limit. Each transfer has its own signature. A ramp showed that 8,000 transfers/s is about the most with a median under 0.5 s, and that receipts level
off near 10,500. The workload offers 8,000, then 32,000 for 30 s, then 4,000. Rates count receipts by their time of arrival.

| code | mean during the overload | of its best 10 s | worst 2 s | Frankfurt's median during it | normal again after |
| --- | --- | --- | --- | --- | --- |
| 6a33fea | 9,028; 11,118 | 91%, 95% | 5,332; 7,795 | 4.6 s | 10 s, 6 s |
| with a queue of 1 s | 8,598; 7,460; 10,184 | 76%, 85%, 91% | 1,975; 700; 6,461 | 1.8 s | 2 s, 6 s, 4 s |
| and a window of twice its use (about 8409bce) | 10,833; 11,689; 9,751 | 83%, 96%, 93% | 4,990; 8,800; 7,374 | 1.8 s | 2 s, 4 s, 2 s |

No run had a violation or an unknown outcome. The rows ran one after another, not alternately, and each also has the speed work that had landed by then. So
only the latency columns are the effect of one change. The last row meets the target as a mean over the overload. Single periods of 2 s do not:
the first one after the step is 27 to 62% below the best 10 s.

**The standing queue.** Each bank kept 4 s of transfers unsent. That saved none more, and took 8 s to drain at half of the capacity. As in CoDel, a queue that has once
been too long is now cut to 1 s until it empties. A stall, which the 4 s are for, is still waited out.

**The step.** The window had grown to a million requests while nothing used it, and it changes only when outcomes arrive. So the whole step went to the replicas,
and went on doing so for as long as it stalled them. It now grows to at most twice the open requests, from 4,096.

**Requests that the leader dropped.** A follower sent a request to the leader once, and eight overdue ones per 50 ms again. Under a flood the leader drops hundreds,
so the followers deposed it for leaving them out. They now repeat up to 256 per 50 ms. The other option was to blame the leader only for requests
that had been escalated. It would have let a liar hold a bank to eight requests per timeout.

## A leader's crash at peak

`peak-crash.toml`, shortened to 50 s with the same three events: 40,000 transfers/s, 38 replicas and the banks on 28 reserved cores of one machine, on a disk. One run each.

| code | transfers per signature | stall after the crashes, the hang | worst p99.9 | normal again after |
| --- | --- | --- | --- | --- |
| ebe661d | 2.9 | 227 and 262 ms, 897 ms | 1,467 ms | 2 s |
| about 8409bce | 2.5 | 133 and 171 ms, 934 ms | 1,204 ms | 1 s after a crash, 2 s after the hang |

The spike of 2 to 3 s that was measured earlier did not recur on reserved cores, even on the old code. That run shared its cores with tests, so a stall
left a backlog that there was no CPU for. Two things added to such a backlog, by reading: the SDK sent every request again after 750 ms, and its window did not limit new ones during
a stall. Both are now bounded. The restarted replica's catch-up raised the p99 by 50 to 80 ms for about 3 s.

## Large requests

Eight replicas and their banks were offered 120,000 transfers/s in requests of about 800, on 11 cores of a very busy machine. They saved 63,000 a second. The banks' process fell 12 s behind, and about 800 submissions had no outcome. That is one run.

| cause | evidence | change |
| --- | --- | --- |
| A retry at `maxOutstandingTransfers` cannot be refused, so it ended as unknown at once. | By reading; earlier runs lost mostly retries. | It may exceed the limit by half. |
| A refusal looks its ID up among the sent IDs, up to three times. Each look-up validated two pages of every run, under the lock that sending needs. | 53% of the process's Java samples. | Runs on the heap are not validated, a page is checked once, the search interpolates, and it runs outside the lock. |
| One duplicate sent a whole request's receipt through the general path. | 8% of those samples. | Each entry is matched by its bytes. |
| The smallest window of 256 requests held 262,144 transfers, more than the pool. | By reading. | A request counts once more for every 32 transfers. |

The weight at first also delayed the small banks of a shared connection: 3 of 20 seeds of `BackPressureDeadlineTest` failed, with up to 1,058 ms. A small request now needs only a free count.

These changes were not timed, neither singly nor together.

**Measured later,** with `capacity-local.toml` shortened to 15 s, and its 12 replicas and the banks on 12 cores and tmpfs. Each ran once. No submission lacked an outcome.

| build | steady 200,000/s | step | saved per second after it |
| --- | --- | --- | --- |
| `83c5af03` | all saved, p99 2,624 ms | from 170,000 to 510,000/s, for 20 s | 238,000 |
| with [the later changes](disk-bandwidth.md) | all saved, p99 408 ms | from 200,000 to 600,000/s | 247,000 |
