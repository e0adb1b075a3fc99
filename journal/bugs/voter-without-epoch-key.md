# Under rules version 1, a voter that was down lost its vote

**Found by** a model-run review of the membership protocol.

**Symptom.** One of four voters was down for eight replacements. After another lost its disk, the region never had a quorum again.

**Cause.** Each epoch consumes a registered key, and rules version 1 lists a voter that has none without a key. Those rules cannot change.

**Fix.** Under those rules, the voter that takes a command refuses it with `too_few_epoch_keys` if a remaining voter has fewer keys than there would be pending changes. A change that drops such a voter is allowed.

**What remains.** Concurrent commands pass the check together. Renewals of keys stop only at a voter's last two keys, so they can take one that a third queued change needs.
A command of these rules has no expiry field, so no check can expire it; the next command of its scope voids it. Activating later rules ends all three.

**Cost.** The operators must first start or replace the absent voter, and can queue about seven changes.

**Test.** `EpochKeyExhaustionTest.clusterRecoversFromOneCrashAndOneLostDiskUnderRulesVersion1`. The ledger's `MembershipTest` and `CommandTest` have expected failures for what remains.
