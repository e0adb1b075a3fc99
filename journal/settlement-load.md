# Reservations and groups at peak

**Problem.** `peak-settlement.toml` refused 7% of its transfers on 32 cores and 27% on 12, where `peak.toml` refused none. We suspected the execution, which decodes every kind but payments into objects.

**That guess was wrong: the SDK refused them, before they were sent.** In a profile, the banks' process was shedding its queues with `OVERLOADED`, while a replica's thread was mostly idle.

- A group is alone in its request, and a request took only the transfers before the next group. Each group therefore cost two requests, and the others held about 28 transfers at most on average, however long the queue.
- A shortage of CPU raises the latency, which shrinks the connection's window to 256 requests. That should only make requests larger. Here it limited the throughput, most of all in the region with the most groups.

A request now takes the transfers behind a group or a return too. Groups and returns, which no wait makes larger, may use the smallest window's weight of 2,048, as each bank's periodic request already could.
