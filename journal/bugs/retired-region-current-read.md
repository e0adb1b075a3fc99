# A retired region confirmed reads as current

Two independent, model-run tests, of membership and of recorded histories, found it. For 2 s after a retired home resumed or restarted, it certified `not_recorded` for a transfer that its successor had saved.

**Cause.** The client took the absence of a write refusal for proof that the cluster was still ordered. A refusal begins only when a batch has waited for 2 s. In the simulator, a region that was cut off and retired at once did the same without any pause.

**Fix.** A voter's progress statement counts only under a lease: it has executed an own batch whose parent arrived at most 3 s before the call. Any batch that was certified earlier was locked by a quorum. So a quorum of leases shows that a later batch is in the ledger, and that no retirement had committed 3 s before the read.
A successor's voters take no request of a moved bank for 3.3 s. The lease clears the statement's existing flags, so clients of 0.2.0 gain it too.

Waiting for a batch from after the nonce needs no clock, but would add a heartbeat and a wide-area round to every read. It [replaced the lease](../current-reads.md#reads-without-a-clock) in 0.4.0.

**Cost.** Moved banks wait 3.3 s longer, also at a voter that has just restarted. Reads wait while ordering stalls for more than about 2 s. A [frozen machine](frozen-region-confirms-reads.md) needs a further check. A lying voter of the successor can skip the delay.

**Test.** `CurrentReadTest.callsNoReadCurrentAtARetiredHomeThatRestarts` and `givesAMovedBankNoReceiptWhileItsRetiredHomeConfirmsReads`.
