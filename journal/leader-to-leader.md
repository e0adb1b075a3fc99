# Shortening the path of a cut

**Problem.** A transfer crosses between regions three times: to the coordinator, to the cluster that completes the majority, and back. Each crossing began
with a local message, from the leader to the follower that sent the batch, and two ended with another, from the relay to the leader. Each of those followers
also verified the certificate first.

**Method.** A temporary build logged every step of every batch, and switched variants every 7 s within one run, so that the host's noise met all of them alike.
It ran 38 replicas on 28 virtual cores at 32,000 transfers/s, 2.5 per signature, while builds used the other 4. Each cell lists Singapore's three windows.

| variant | p50, ms | p99, ms |
| --- | --- | --- |
| before | 343, 334, 345 | 391, 371, 410 |
| **1.** Leaders send; the local leader receives the coordinator's chain. | 331, 328, 323 | 390, 365, 370 |
| 1, and the coordinator's leader receives every chain | 339, 327, 316 | 384, 367, 347 |
| **2.** Relays of requests follow the stretched interval. | 355, 332, 321 | 431, 390, 359 |
| **3.** A cluster waits longer for the next cut before it makes a batch without one. | 349, 327, 337 | 410, 368, 378 |
| 4. A replica collects checkpoint signatures from f + 1 peers only. | 356, 343, 328 | 426, 412, 372 |
| 1 to 4 | 325, 334, 327 | 362, 391, 371 |

Only the first change shows in those windows. The log is clearer: beyond their round trips, the three crossings fell from 7.8, 8.0 and 4.8 ms to 5.6, 4.3 and 3.6 ms.
Changes 2 and 3 were kept for the messages that they save, by count: about half of the relays, and the batch in seven that Lagos and Sydney made beyond one per cut.

**Rejected.** The coordinator's leader would gain 2 ms more by receiving every chain, but would send the whole network's payload to each of its followers. Change 4 added 1 ms
to the checkpoint, since it waits for nearly the slowest of its peers.

**The price.** A leader sends its chain to every other region, and its failure now also interrupts those streams. In `peak-crash.toml` the longest stall after a crash
rose from 0.2 to 0.3 s. A lying leader can delay one batch each time that it is tried again as the sender, so that happens after 30 s, then 60 s, and so on.

**Mistakes.** The first backoff was 10 s, and `LyingLeaderTest` failed with it. The first version also blamed the leader whenever its chain stalled, as every chain does at
the start. A test showed that, and its wait was lengthened on a wrong explanation; the review restored the wait and fixed the cause.

## Other trials

The same method, at 34,000 transfers/s on the changed code.

| variant | p50, ms | p99, ms |
| --- | --- | --- |
| unchanged | 357, 332, 336 | 410, 389, 394 |
| The interval grows by the excess of an agreement, not by twice that. | 360, 341, 345 | 443, 384, 406 |
| It grows by 0.4 times the excess. | 384, 360, 358 | 490, 451, 442 |
| Time slices of 0.2 ms for the threads that order | 359, 366, 356 | 409, 456, 438 |
| the same, and idle priority for background threads | 379, 349, 343 | 551, 415, 407 |

In a run at 40,000/s, real-time priority for ordering and signature checks ended the replica threads' wait for a core. The median fell from about 380 to 342 ms, but the compilers and the
segment writers starved, and the p99 did not improve.
