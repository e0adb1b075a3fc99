# Many reservations that expire at once

**Problem.** A cut expires at most 1,024 reservations, and an idle network makes about two cuts a second. One bank's 262,143 expiries therefore took two minutes.

| option | verdict |
| --- | --- |
| more expiries per cut | It changes a rule, and lengthens every such cut. |
| **the coordinator flags its batches as read barriers while the last cut reached the limit** | Chosen. Cuts then follow the batch interval, and no rule changes. |

In the simulator, an idle network expires 10,000 reservations within 1.5 s of the first, instead of 4,096.

**Under load.** A modified runner made a million reservations with one deadline, and then 20,000 payments a second. Three regions of 4 replicas and the banks shared 12 cores, on tmpfs; one run of `94fead9b`.
All reservations expired, and nothing was refused. The worst region's p99 by second was 304 to 333 ms before, 622 ms in the worst second, and 380 to 490 ms for the 16 s after it.

**So the aim that no receipt is delayed by over 100 ms is missed.** Each replica also had a full collection of about 85 ms during the run. The run was not profiled.
