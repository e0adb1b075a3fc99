# A valid `open_accounts` command stopped each replica that received it

**Found by** an independent, model-run test of the replica's input checks.

**How it showed.** At 8 million accounts, half the documented limit, the check of one more command made each voter in turn run out of memory.

**Cause.** The rules allow about 1 GB of accounts, and the default heap has 592 MiB. Banks' keys, caps and withdrawn hashes could exceed it too.

**Fix.** `StateCapacity` admits commands: the estimated state, with the commands that wait in the pool, must fit a fifth of the voter's heap. `SubmitCommand` checks it before it runs the operations, and names the heap that is needed. A command that adds at most 512 bytes is never refused. The first fix allowed those only a quarter above the limit, and an independent, model-run test of it showed that an upgraded ledger of 2.6 million accounts could then neither add a key nor withdraw a proposal. It also made every voter check its own heap, and voters with unequal heaps then deposed each other's leaders until the command expired. Only the voter that takes the submission checks. A lower limit in the rules would have needed a new rules version, and would also bind larger machines.

**Cost.** The default heap admits about 1.9 million accounts. A region judges by its own voters' heaps, so operators have to raise all of them. Commands that are submitted to several voters at the same moment were not counted against each other; see [the later fix](concurrent-commands-exhaust-heap.md).

**Test.** `ApiMemoryTest.refusesConcurrentCommandsBeyondTheStateThatTheHeapHolds`.
