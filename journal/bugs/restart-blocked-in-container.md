# A killed export blocked its retry, and an unresolved name ended a service's restarts

**Found by** a model-run test in containers.

**Symptom.** After SIGKILL, `ledger export` as process 1 failed with "already exists" at every retry. `bootstrap` and `dashboard` exited with 2 while their listen name did not resolve.

**Cause.** The partial file had the process ID in its name, as had that of the key policy. Four commands each had their own conversion of a failed bind, and an earlier fix had covered two.

**Fix.** `PartialFile`, taken from the result files, has a random name and a lock, and deletes the unlocked files of killed runs. Exports, the key policy and group files use it too.
The other temporary files have random names, or are overwritten. `ListenAddress` resolves and binds for all four commands, and fails with exit code 1.
The gateway now binds the address that it checked for loopback; Jetty used to resolve the name again.

**Tests.** `AuditCommandTest.exportDeletesThePartialFileOfAKilledRunButNotOfARunningOne`, `ServiceStartTest`.
