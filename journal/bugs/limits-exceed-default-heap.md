# The memory limits together exceed the default heap

**Found by** a model-run listing of all buffers. No run has filled them all at once.

**Symptom.** For the five regions of the design, the limits sum to 2,220 MiB. The old generation had 448 MiB on every machine.

**Cause.** Each limit was chosen against the whole heap.

**Fix.** The maximum heap is 65% of the machine, up to 2,496 MiB. `HeapLimiter` keeps the resident heap near the live data, so ordinary loads use what they did.
The ledger state keeps its 111 MiB under every default heap, or a voter on a large machine would admit what a small one cannot hold.

Smaller limits were considered first. But 20,000 sessions take 234 MiB, and the state with a snapshot 333 MiB, before any message of 5 MiB.

**Cost.** All limits at once need a machine of 4 GiB. On one of 1 GiB they still hold only one by one. The full 16.7 million accounts need a heap of 7 GiB instead of 6.

**Tests.** `MemoryLimitsTest` sums the constants, and compares them with a JVM that has the default options.
