# A log can hold a genuine batch that no peer can prove

**Found by** a model-run reading of [deferred certificates](../deferred-certificates.md). No run has shown a stall.

**Trigger.** All of these must coincide. A lying relay damages the certificates of a region's last batches. A cut proves them, and that cut is void because it follows its coordinator's retirement.
Their origin is then lost. A peer lacks the batches until it has pruned the retired chain. It can then import no header that imports them. No saved entry is affected, since the cut never executes.

**Fix.** A live batch no longer waits for a cut: its certificate is verified on arrival. A cut's hash counts only for a batch that the own cluster has already imported, which also closes the same path through a fetch.
The correct voters of the quorum that first imports a batch therefore hold a valid certificate for it, or for a descendant. A lagging replica can still use a log that 0.2.0 wrote.

| cheaper option | why not |
| --- | --- |
| Accept a batch that f + 1 voters of another region serve. | It would trust identity keys under a configuration that may have ended. |
| Let a cut prove nothing while its parent covers an unexecuted command. | A cut of an abandoned term is never executed either, and its chain may be retired later. |
| Verify a stalled chain's last certificate, and fetch it again. | By then every valid copy may be gone. |

**Cost.** Replicas outside the coordinator verify as many certificates as those in it always did. By the [simulation of the optimization](../deferred-certificates.md), their checks of replicas' signatures rise by 31% for 5 regions of 4 voters,
41% for 5 of 13, and 71% for 25 of 40. That was not measured again. Banks' signatures are unaffected.

**Test.** `DeferredVerificationTest.logsNoDamagedCertificate`. It shows the damaged certificate, and not the stall. The test of the saving was removed with the saving.

**Later.** [Hashes in more headers](../round-cost.md#why-every-logged-batch-can-be-proved) replaced this fix, and brought the saving back.
