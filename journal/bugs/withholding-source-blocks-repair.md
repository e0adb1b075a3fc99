# Withholding voters stopped receipts for seconds

**Found by** an independent, model-run [fault test](../outside-check.md) with UDP blocked and one withholding voter in each region. Receipts stopped for 3 to 8 s, and the cause was not found.

**Symptom.** Our repetition on real processes had stalls of 2.8 s in every healthy region. With the liars at random indexes, 3 of 18 simulated seeds had receipts after 2.1 to 3.6 s.

**Cause.** It takes two liars. When a cluster's relay withholds a chain, the standby takes a remote backup, which may withhold too. A replica has one open repair for each chain,
so it then waited for that repair's timeout of 2 to 3 s, although its local peers held the batches. Without the standby and the local liar, its cluster had no quorum.

**Fix.** A replica stops waiting for a backup that has sent nothing for a round trip, if a local peer reports the batch. The worst of 42 seeds is then 1.3 s.
The silent source counts as failed, so a local liar cannot have it chosen again and again. A limit of 1.2 s on the timeout changed none of 12 seeds further, and was left out.

One run on real processes after the fix had a longest stall of 1.6 s in the healthy regions, at the loss of the coordinator.

**Cost.** A few batches may arrive twice, once from the local peer. Nothing more crosses between regions.

**Not explained.** In both real runs, the region that had been cut off for 14 s went 8 to 9 s without a receipt for a new transfer after its return. Simulated returns with liars, and without a shortage of CPU, had no stall over 3.6 s.
[One run of 0.1.0](../figures-0.1.0.md) stalled for 3 s in all regions without a liar. Its replicas shared one disk, and we did not repeat it.

**Tests.** `WithholdingRelayTest`. `RegionReturnTest.regionHasReceiptsWithin5SecondsWithoutUdpAndWithWithholdingVoters` passes since [later changes](../region-return.md#large-regions-and-withholding-relays).
Before them, its return took 2.7 s without a cost for each task, 5.6 s at 500 µs and 10.6 s at 700 µs, so a shortage of CPU may explain the real runs.
