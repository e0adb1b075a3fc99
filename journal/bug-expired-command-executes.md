# A command that was rejected as expired executed later

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A region certified a `bank resume` at the start of its outage. After the expiry, another region answered `command_expired`, and the operators suspended the bank. The region returned, and the resumption executed.

**Cause.** Execution compares the expiry with the timestamp of the command's batch, however late a cut orders it. The rejection used only the answering region's chain time.

**Fix.** `command_expired` needs the executed batches of every active region to be past the expiry. Until then the rejection has no result code, names the regions, and says to withdraw the command, which does void it.
Dropping such a command at execution would change results, and so need a new rules version.

**Cost.** While a region is away, an expired command must be withdrawn to be certainly void.

**Test.** `CommandExpiryTest`.
