# Under rules version 1, a new command got the receipt of an earlier one

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A bank was suspended and resumed while Lagos was cut off. `bank suspend` through Lagos then exited with 0 and the first suspension's position, and the bank went on paying.

**Cause.** Lagos gave an old sequence number. A command of these rules has no expiry, so the new one equalled the executed one, and a repeated submission returns its receipt.

**Fix.** Under these rules a dry run waits until a new batch of its region has executed, which follows every cut that had committed before the call. It then rejects a used sequence number, and a new command fails.
Refusing a stale view would not suffice, because a current read covers only its own region's receipts.

**Cost.** Under rules 1 a dry run takes f + 1 rounds of ordering, and `--propose` needs a region that commits. Voters of 0.2.0 make no such check, and a command that is too large for a dry run gets none.

**Tests.** `CommandExpiryTest.regionThatIsBehindPassesNoUsedSequenceOfACommandWithoutExpiry` and `WithdrawalAfterUpgradeTest.newCommandDoesNotGetTheReceiptOfAnEarlierOne`.
