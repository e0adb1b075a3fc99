# The memory limits exceed a small heap (open)

**Found by** a model-run [listing of all buffers](limits-exceed-default-heap.md). No run has filled them all at once.

**Symptom.** The limits summed to 2,220 MiB on every machine, but the manual told operators to provide 1 GiB. A replica whose heap is exhausted exits.

**Cause.** The limits were constants.

**Partial fix.** `MemoryBudget` scales 700 MiB of them down to a quarter, so all fit a machine of 3 GiB. A replica with less logs `heap_too_small`.
It still starts: ordinary loads need under 1 GiB, and a refusal would turn an upgrade into an outage.

**What remains.** About 1,540 MiB do not scale.

- The ledger and an idle replica may take 569 MiB, which exceeds the old generation of a machine of 1 GiB.
- Each of 11 faulty voters can hold 51 MiB of incomplete messages, datagrams and commands. The size of a message and the datagram window must be equal on all replicas.
  Reaching 2 GiB needs one total for these buffers, with eviction of the largest holder.
- The requests that wait for receipts keep their total. A quarter of it equals one bank's quota, so that bank could starve all others.

**No choice of the local limits fits 1 GiB.** Its old generation has about 440 MiB. An idle replica that installs the largest default state takes 381, and one incomplete message on each connection of 11 faulty voters another 110. Both sizes must be equal on all replicas.
A lower limit of the state would refuse ledgers that 0.4.0 admitted. Closing connections when a full collection leaves the heap nearly full was not built: one peer can allocate faster than the notification arrives.

**Tests.** `MemoryLimitsTest` sums the limits inside JVMs of 3 to 4 GiB, and is expected to fail for 1 GiB. `ApiMemoryTest` fills the sessions of a small heap.
