# Banks rejected a joiner's signatures in a run that overlapped the previous one

**Found by** [a run on separate machines](../separate-machines.md), in which 27,161 submissions were refused after a replacement.

**Cause.** `kestrel bench-host` derived every key from the workload's seed. Two runs were therefore one network with two histories, and whatever a leftover replica of the first served was valid in the second.
A joiner's epoch key is random, so the first run's configuration proof lists a key that the second run's joiner does not have.

We started a second run while one replica of the first was still up. It failed earlier than the original: the operator's command had a valid result, but the new ledger stayed empty, and funding was refused with `UNKNOWN_BANK`.
That shows that certified data crosses between runs. The rejected signatures themselves were not reproduced, so their cause remains an inference.

**Fix.** The keys, and so the network ID, also derive from `--start-at`. `host.json` has version 2 and records that time. `kestrel bench-merge` reads both versions, and refuses the records of different starts. The overlapping run then passed.

**Cost.** None. The traffic and the targets depend on the seed alone.

**Tests.** `SplitRunTest.onlyHostsWithTheSameStartShareANetworkId` and `refusesToMergeRecordsOfDifferentStarts`.
