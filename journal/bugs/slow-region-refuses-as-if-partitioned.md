# A region that was short of CPU refused writes as if it were partitioned

**Symptom.** With tasks of 4 ms on all machines, seed 3 of `CpuShortageTest.costlyTasksMoveNoCoordinatorAndRefuseNoTransfer` had 7 refusals with `NOT_ORDERED`. No link was cut.

**Cause.** `WriteAvailability` refuses early once a batch is uncommitted for 2 s and no majority is seen to import the chain. Shortly after both had changed their leaders, Singapore saw no import by Frankfurt, or by the third region, within that time.
Its voters had measured an extra delay of 0.8 to 1.9 s. The other timeouts for certification and ordering allow for that delay, but this one did not.

The first suspects were the bound on repair and the admission windows. The refusal came from neither; which change had moved this seed's schedule was not bisected.

**Fix.** While its event loop lags, a voter adds the extra delay to those 2 s. The other 19 seeds kept their counts of outcomes, failed calls and view changes.

**Cost.** A region that is both partitioned and short of CPU starts to refuse later by its extra delay. That case was not measured.
