# The memory limits do not shrink with the heap (open)

**Found by** a model-run [listing of all buffers](limits-exceed-default-heap.md). No run has filled them all at once.

**Symptom.** The limits sum to 2,220 MiB, but the manual told operators to provide 1 GiB. A replica whose heap is exhausted exits.

**Cause.** The limits are constants.

**Fix.** None in the code. [Sizing](../../docs/sizing.md) now requires 4 GiB. Scaling the limits cannot reach 1 GiB: the ledger and an idle replica alone may take 569 MiB, which exceeds that machine's old generation.
The size of the state and of a message must also be the same on all replicas.

**Tests.** `MemoryLimitsTest` reads the required memory from the manual, and failed with 1 GiB. `allLimitsTogetherFitTheDefaultHeapOfAMachineOf1Gibibyte` is expected to fail.
