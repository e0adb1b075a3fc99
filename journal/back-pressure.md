# Back-pressure

## Problem

A region accepts a cut only once it holds every batch that the cut covers. One bank that sends more than the other regions' links carry therefore delays all regions.
With `workloads/failures/noisy-bank-capped-links.toml`, the healthy regions refused 22 to 33% of their own transfers. The only bound on a chain was 400,000 unexecuted
transfers, which is 30 s of such a link. The earlier overload tests exhausted a cluster's pool, never another region's link.

No constant works. That link holds 0.4 MB per ordering delay, and a healthy Frankfurt has 3 to 6 MB unordered at 250,000 to 500,000 transfers/s.

## Decision

The signal is the time from a batch's certificate to its execution. Every voter measures it without a new message, and a slow minority of regions cannot raise it.
The rules are in the manual, under "Back-pressure".

- There are two windows, because delay also rises for other reasons: slow disks, large batches, a lost region. The tight window applies only to a bank with a third of
  the unordered bytes, so a wrong guess costs a region of many banks nothing. The wide window applies to all.
- Followers keep the same account. Otherwise they replace each leader for leaving out requests.
- The SDK has a window per bank, because a replica's refusal does not end a signed request.

## Attempts

Simulated: three regions of four, and one bank offers twice the capacity of the other regions' links, which is 3 to 10 Mbit/s. Without overload the highest latency is 212 ms.
Each row adds to the one before, and has four to six runs of 16 to 24 s. The first two rows ran before batches travelled as datagrams.

| design | other banks' highest latency after 3 s | share of the capacity used | what went wrong |
| --- | --- | --- | --- |
| window = delivery rate × (base delay + 50 ms) | 1.2 to 3.1 s | 85 to 100% | The SDK's requests grew to 1,024 transfers, or 540 ms of a 3 Mbit/s link. The excess ended as `EXPIRED` after 10 s, and the coordinator changed. |
| the SDK's window per bank | 0.7 to 1.0 s | 80 to 95% | The links were always full. The queue of the region that no commit waits for is invisible to the sender, and never drained. |
| halve the window when late, and grow by a quarter | 0.3 s, with spikes to 0.9 s | 45 to 85% | A whole window left in one batch, and was late by its own transmission time. |
| an eighth of the window per batch; the SDK counts only receipts | 0.35 s, with spikes to 0.6 s | 75 to 95% | One late cut in a change of leader throttled a healthy bank: 861 ms, and 2.4 s to recover. |
| start only on a delay that keeps growing (8 s per run) | 0.35 s | 75 to 100% | That change of leader takes 580 ms, and 0.7 s to recover. |

That design never recovered in `ThinLinkTest`. Each region has one bank there, so a delay from any cause throttled it, and the release of its backlog delayed the others in turn.
The rate that a chain had before the congestion is therefore exempt.

One run of the workload on real processes, before that exemption (12 replicas and the banks on 8 shared cores, a real disk, emulated links, 15.5 transfers per signature):

| region | refused | p99 | p99 in the worst interval, at the onset | later, during the overload |
| --- | --- | --- | --- | --- |
| Frankfurt | 0 of 8,048 | 324 ms | 459 ms | 278 ms or less |
| Singapore | 0 of 8,166 | 451 ms | 568 ms | 396 ms or less |

The Lagos bank had 4,500 to 11,300 receipts a second, of about 12,000 that the links carry. The overload moved no leader and no coordinator.
A second run, with the exemption, also had no refusal outside Lagos. Frankfurt and Singapore had 558 and 923 ms at the onset, and then at most 314 and 374 ms.

With the exemption, a simulated bank with 3 MB/s waits 421 ms in a change of leader and 1,211 ms in a change of coordinator. Without any window it waits 421 and 1,212 ms.

### When the cores are the limit

Real processes, three regions of four on 8 shared cores, 180,000 transfers/s offered, nine tenths of them in Frankfurt. Each row is one run of 15 s, and the machine's other load varied.

| design | saved per second | the two small regions |
| --- | --- | --- |
| no window | 118,000 | no refusal; p99 1.2 and 1.4 s |
| both windows | 150,000 | 66 and 71% refused: each throttled its only bank for Frankfurt's overload |
| no congestion window for a chain with under a fifth of the network's bytes | 133,000 | no refusal; p99 1.0 and 1.1 s |

No simulated test had a small region with a busy bank beside a large overloaded one.

### The onset

Other banks saw up to 1.9 s in the first 4 s at 3 Mbit/s. A late cut reports a queue only after it has passed through it, so the bank sent at twice the capacity for 400 ms.
Standbys then found the batches late, and subscribed to 0.5 MB of copies. The age of the oldest unordered batch shows the queue after about 230 ms.

| design | highest latency of other banks, over 6 or 12 seeds |
| --- | --- |
| late cuts only | 866 to 1,776 ms |
| no backup for 1.1 s after a chain's rate has tripled | 634 to 1,026 ms |
| a window while the oldest batch is overdue | 459 to 793 ms |
| both | 457 to 646 ms |

At first only the window was kept, because the other rule also excuses a slow lying sender, for 1.1 s in 30 s at most. With later changes of the exchange one seed then had 908 ms, so both are in the code: 458 to 799 ms over 20 seeds. A fixed overdue window throttled a healthy bank in a change of coordinator (1,537 ms), so it grows at the bank's recent rate.
Neither was run on real processes.

## What still limits it

- **The onset.** Nothing reports a queue within one ordering delay, in which twice the capacity queues as much again. Standbys still add copies before their link counts as full.
  The deadline test allows 850 ms for 2.5 s, and then 500 ms.
- **An overload that grows slowly,** or a link that becomes too thin, meets only the wide window until the exempt rate has fallen below the capacity. For the first, that is about 25 s by calculation.
- **Three or more equally heavy banks** in one region meet only the wide window: about 700 ms of ordering delay, or 1 MiB if that takes longer. Only a unit test covers this case.
- **A healthy network at 250,000 transfers/s or more** was not run. A unit test shows a window of over 12 MB for a chain with 6 MB unordered.
- **A request is indivisible.** A client without the SDK can keep sending 200 kB requests, each of which occupies a 20 Mbit/s link for 80 ms.
- **Voters [enforce the windows](bugs/leader-ignores-windows.md) only beyond three times their size.** A lying leader can stay just below that. While delays vary by over 40 ms, it can also delay single requests of a bank that
  has a third of the unordered bytes, as long as it keeps ordering that bank's others. The same holds for a bank above its equal share while the wide window is two thirds full.

## Empty batches

A leader could ignore the batch interval. Each voter now prepares at most three fresh batches per interval, where a correct leader makes two. A batch needs only a quorum,
so the chain's bound is 1.5 times that. The voter abstains until its budget refills, and suspects nobody, since the interval is a local setting.
