# A paid message that was corrected for the schema was rejected

**Found by** an independent, model-run test of payment files.

**Symptom.** 0.3.0 paid a pacs.008 without agents. With the agents that the schema requires, its repeat got `AM05`. Also, no upgrade step said that earlier releases cannot read a migrated bank's receipts.

**Cause.** The agents and the parties are part of the details hash.

**Fix.** A payment from before the migration is also compared without each subset of those four elements, and is then `already_settled`, as one that may be another payment. The manual has the step for receipts.

**What remains.** A correction of a value, such as a shortened name, is still a conflict.

**Cost.** 15 more hashes for a conflict with such a payment.

**Test.** `MigratedBankTest.recognizesAPaidTransactionThatGainsItsRequiredAgents`.
