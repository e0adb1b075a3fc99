# An impaired region stalled the healthy ones, and made them replace their coordinator

**Found by** model-run fault benchmarks ([draining](../draining.md), [a region's return](../region-return.md)), and an independent, model-run test with a throttled region.

| symptom | cause | fix |
| --- | --- | --- |
| With one region throttled to 0.3 Mbit/s, the others waited 1.3 s in the simulator. With its inbound links 2.5 s late, they replaced a healthy coordinator. | The coordinator had imported batches that other regions lacked. Their relays saw a full link to the origin, and therefore also waited two timeouts before they asked the coordinator. | A chain that has stood still for 120 ms is fetched from a third region whose link has capacity. The worst wait fell to 0.7 s, and the coordinator stays. |
| Two regions that were cut off in turn replaced the coordinator when the second returned. | Each had requested a new term while it was cut off, and a request never expires. | A voter complains only while a majority of clusters imports its batches and is heard. |
| A region that was seconds behind became the coordinator. | Any cluster whose imports advanced counted as healthy. | Its imports must also be at most an ordering timeout behind. |

Letting requests expire would have changed the merge rules, which old and new replicas must compute alike.
Checking the majority only at the complaint failed with a one-way outage: at its end, the batches were imported, old and not yet ordered. The coordinator therefore gets half of the timeout when the majority returns.

The first cause fits the stalls of a flapping region on separate machines, where healthy regions lacked its last batches for 1.6 s. We repeated it on one machine, with five regions of 4 voters on 6 cores, 600 transfers/s and 0.1% packet loss.
The coordinator changed once, 0.8 s after its first pause. During the 16 pauses from the third on, the healthy regions' p99 was at most 0.8 s, against 0.6 s before the fault. Nothing was refused. The run at peak load was not repeated.

**Cost.** If the coordinator is lost while a majority returns from an outage, its replacement starts 0.7 s later. Up to 64 batches may cross a second link.

**Test.** `ComplaintTest`. `DeferredVerificationTest` used a partition to make a minority complain. It withholds the cuts from that minority instead.
