# Many reservations that expire at once

**Problem.** A cut expires at most 1,024 reservations, and an idle network makes about two cuts a second. One bank's 262,143 expiries therefore took two minutes.

| option | verdict |
| --- | --- |
| more expiries per cut | It changes a rule, and lengthens every such cut. |
| **the coordinator flags its batches as read barriers while the last cut reached the limit** | Chosen. Cuts then follow the batch interval, and no rule changes. |

In the simulator, an idle network expires 10,000 reservations within 1.5 s of the first, instead of 4,096.

**Under load.** A modified runner made a million reservations with one deadline, and then 20,000 payments a second. Three regions of 4 replicas and the banks shared 12 cores, on tmpfs; one run of `94fead9b`.
All reservations expired, and nothing was refused. The worst region's p99 by second was 304 to 333 ms before, 622 ms in the worst second, and 380 to 490 ms for the 16 s after it.

**That missed the aim that no receipt is delayed by over 100 ms.** Each replica also had a full collection of about 85 ms during the run. The run was not profiled.

## Removing the delay

`mass-expiry.toml` repeats that run, on the same cores and tmpfs. Each row is one run, and its latencies are the worst region's p99 by second.

| build | before the deadline | worst second | other slow seconds |
| --- | --- | --- | --- |
| a heap of arity 8 instead of 2, whose swaps read no other row; survivor spaces of 72 MiB | 310 ms | 440 ms, at the start | 380, 420 and 430 ms |
| **and 512 expiries per cut instead of 1,024; the first full collection at 320 MiB instead of 192** | 310 ms | 350 ms | none above 340 ms |

In the first row, expiries were 14% of a replica's CPU time. Its later slow seconds match six full collections of 60 to 70 ms, which freed only 10 to 30% of the heap: a million reservations and their snapshot are nearly 192 MiB.
We take the slow start for code that was not compiled yet. The second row had no full collection, so **the aim is met, with 40 ms.** The price is that a million expiries take about 50 s instead of 25.
A commit after the deadline fails in any case, but the funds stay held until the expiry.
`ReservationTest.fundsOfManyReservationsAreAvailableInTheCutAfterTheirDeadline` is an expected failure for that. It passes with 512 reservations.
