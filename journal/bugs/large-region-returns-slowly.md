# A region of 40 voters returns slowly on a machine that is short of CPU

**Found by** model-run benchmarks: [40 voters](../many-replicas.md) committed 35 s after their restart, and [an overloaded run](../capacity.md) had 104 changes of view.

**Repetition.** We cut 40 voters off for 25 s, in a network of 48 replicas on 6 cores with 200 transfers/s. They had receipts 11.7 s after their return, so **the run missed the limit of 10 s.** The other regions stalled for at most 0.8 s.

**Cause.** While all 40 caught up, one agreement took 1.3 to 2.6 s, and the leader changed three times before the first receipt. The same return takes under 10 s on virtual time, without a limit on CPU.

**No change** beyond the [timeouts that grow with a shortage of CPU](cpu-shortage-collapse.md). The restart of all 40, and the run on separate machines, were not repeated.

**Test.** `RegionReturnTest.regionOf40VotersHasReceiptsWithin10Seconds` covers the protocol. Its variant with a cost for each task is expected to fail. The return takes 2.2 s without a cost,
3.8 s at 130 µs a task and 11.7 s at 200 µs. At 300 µs there was no receipt in 30 s.

**Later.** [Fewer checkpoints and polls](../region-return.md#large-regions-and-withholding-relays) took a real return from 17 to 7 s. `returnCostsAVoterFewMessagesForCheckpointsAndOffers` guards both, and the variant above passes.
