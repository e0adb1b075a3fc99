# A log can hold a genuine batch that no peer can prove

**Found by** a model-run reading of [deferred certificates](deferred-certificates.md). **It is not fixed,** and no run has shown a stall.

**Trigger.** All of these must coincide. A lying relay damages the certificates of a region's last batches. A cut proves them, and that cut is void because it follows its coordinator's retirement.
Their origin is then lost. A peer lacks the batches until it has pruned the retired chain. It can then import no header that imports them. No saved entry is affected, since the cut never executes.

| option | why it was not built |
| --- | --- |
| Verify every certificate. | It nearly doubles the signature checks of a large network, and [a shortage of CPU](bug-cpu-shortage-collapse.md) is far likelier than this. |
| Accept a batch that f + 1 voters of another region serve. | It would trust identity keys under a configuration that may have ended. |
| Let a cut prove nothing until the replica holds all that its parent covers, and none of it has an unexecuted command. | This should close the gap. It was not tried. |

**Test.** `DeferredVerificationTest.logsNoDamagedCertificate` is expected to fail. It shows the damaged certificate in the log, and not the stall.
