# A recovery silently dropped a cut that may have been confirmed

**Found by** an independent, model-run test of backup and recovery, by reading.

**Symptom.** A surviving coordinator held a cut without the acceptances that commit it, or a disk held a locked batch without its certificate. Lost replicas may have confirmed those transfers. The recovery voided them without a word, unless a receipt proved them.

**Cause.** The offline execution ran those cuts only to compare them with receipts, and then forgot them.

**Fix.** They are now evidence of later entries, so `prepare` stops. `--keep-uncommitted` adds them as unproved entries, and `--accept-loss` voids them. A cut that another source's committed entries contradict is ignored, and so is one with only replicas' commands.

Keeping them by default was rejected. The lost regions may have ordered other entries at those positions in a later term, and a feed that has read those would not be told. No source can show that, but operators know whether the survivor was cut off before.

**Cost.** After a loss under load, `prepare` usually needs one of the two options.

**Test.** `RecoverCommandTest.voidsAnUncommittedCutOnlyByAnExplicitDecision`.
