# The tail at peak

**Problem.** On the reference set-up, `peak.toml` had a median of 331 ms and a p99 of 376 to 397 ms. Most seconds had a p99 near 345 ms, so a few seconds set the result.

**Method.** A temporary build logged when each batch was proposed, locked, appended and executed, on every replica. It also sampled the replica thread's stack during each stall, and timed the wake-ups of an idle thread.
Variants alternated every 5 s within one run of 60 s, with three replacements. Cells are medians in ms.

## Causes

| observation | cause | change |
| --- | --- | --- |
| One region stalled for 50 to 120 ms exactly 2 s *before* each replacement. | The runner asks for the status then, to find the leader. The first call loaded the JSON library on the replica thread of every voter at once. An operator's first `kestrel status` did the same. | A worker formats the status. The stall fell to under 40 ms; the rest is the runner's own JVMs, which share those machines. |
| A third of all local packets were checkpoint signatures. | A current read sometimes takes its checkpoint from any voter. That voter then stayed subscribed for 5 s, so all 13 always were. | Such a read subscribes to one checkpoint. |
| A local hop took 1.3 ms in Sydney and up to 2.9 ms in Frankfurt. | The delay grows with a machine's packets per second. | The coordinator's banks have 90 ms to spare, so they linger 10 ms, and its replicas bundle for 10 ms instead of 3. |
| As root, the compiler threads ran at nice −4. | `ThreadPriorityPolicy=1` maps their default priority there. | They run at nice 0. Not measured alone. |
| Each joiner paused for 35 to 70 ms about 2 s after its start, which is when it gets its vote. | The loaded classes passed the default threshold for a full collection. | `MetaspaceSize=128m` |
| The worst region changed from run to run, and within a run. | About one machine in seven loses 5 to 40% of its time to other tenants. A leader or a client's replica on one doubles the p99 of `certification`. | Its mean sync takes 3.4 to 12 ms, against 0.8 to 2.3 ms. A voter that is so much slower than its peers [drains](../docs/monitoring.md#draining). A thread that timed its own wake-ups found only one of four such machines, and was dropped. |

## Variants

| variant, cumulative | Singapore | São Paulo | Lagos | Sydney | Frankfurt's agreement |
| --- | --- | --- | --- | --- | --- |
| single subscriptions, and [acceptance votes](acceptance-votes.md) | 310 | 314 | 314 | 308 | 9.9 |
| **larger bundles and requests in the coordinator** | 304 | 314 | 314 | 306 | 9.4 |
| elsewhere, requests go to the leader alone, unbundled | 304 | 314 | 312 | 304 | 9.1 |
| and the SDK sends all that one poll finds | 306 | 310 | 310 | 302 | 8.9 |

The third row saves a wait of 2 ms, and loses it again: the voters then check the signatures after the proposal, which took 2.4 ms instead of 0.1. It was dropped.

| variant, each alone, in a later run | Singapore | São Paulo | Lagos | Sydney |
| --- | --- | --- | --- | --- |
| none | 316 | 302 | 302 | 306 |
| the replica, datagram and log threads at nice −10 | 316 | 300 | 302 | 308 |
| a batch interval of 7 ms | 318 | 300 | 302 | 304 |
| **the SDK sends all that one poll finds, up to 16,000 transfers/s** | 318 | 298 | 302 | 300 |

## What failed

- **A replica thread that never sleeps** gained 0 to 6 ms on one set of machines, for a whole core.
- **A linger of 1 ms without bundling, in every region,** lost 8 to 12 ms. Packets cost more than those waits.
- We first blamed the runner for the stalls before replacements, and almost warmed up its status call. The sampler had shown no stall of the replica thread, because the datagram thread fed the same heartbeat.

## What still limits it

The p99 of `peak.toml` is 340 to 353 ms on `d79289e3`, and 30 to 38 ms above the median. Singapore is the worst region in every run, by 14 to 19 ms. Its `certification` takes 25 to 29 ms, against 13 to 20 ms
in the three smaller regions. It has ten voters and 12,000 transfers/s, and unlike the coordinator it sends small requests, three bundles per interval and acceptance votes. We suspect that packet rate. Fewer bundles there are untried.

In a cluster of four, a joiner gets its vote about 2 s after its start, while it still lags by 100 to 300 ms. With one more slow machine, agreements then took 20 to 60 ms for a second. A longer time as a learner was not built.

Draining slow machines was not measured alone. Neither was its effect on the number of leader changes in ten undisturbed minutes.

The one run of `peak-history.toml` lacked the banks of Lagos and Sydney, a tenth of the load, because their machines missed the start. São Paulo had a p99 of 534 ms, and Singapore 391 ms. That was not traced.
In that run one Singapore voter rejected a barrier of a correct leader, for a cut that it may have voted for. The cause is unknown.

Not run on this build: 1% loss, links without loss, and loss at one machine.

## Campaign

On `d79289e3`, 3 of seeds 1 to 100,030 failed: [two faults of liveness, and one of the checker](bugs-found.md). On `b49ec565` all of them passed.
