# A liar and a lagging voter proved a former key absent

**Found by** an independent, model-run test with a lying replica.

**Symptom.** A new SDK client paid a UUID that release 0.1.0 had paid under its name key.

**Cause.** A look-up's only lower bound was the size that the client had verified, which is 0 at first. A cut-off voter truthfully signed the absence for its old prefix, and a liar made f + 1. The TypeScript client sent no bound, and gave an absence also to calls that began after its look-up.

**Fix.** An absence counts only at the size of a current head of the bank's home that was requested after the call began (`AbsenceBasis`, `progress-poll.ts`). That holds for former keys, and for the keys that an outcome depends on. A suspended bank reads one head for all refusals until its next request, so that they stay immediate. No earlier release writes after a migration, so a head that was read after f + 1 voters reported the migration covers the former keys of all later calls.

**Rejected.** The head of an ordinary read: it needs the connection's region too, so a moved bank could not pay while its former home is down.

**Cost.** A bank that started migrated pays nothing. A migrated bank with a history makes one current read per connection. A bank that has not migrated needs one before each request with a former key, which about doubles that request's latency.

**A failed attempt to remove that cost** accepted an absence that all voters sign, since a correct voter has executed each entry that has a receipt. An independent, model-run review refuted it by reading, and it was removed.
Execution does not wait for the disk. A lying leader gives the certificate to one voter, both sign the receipt, and that voter loses power and restarts with only its lock. All four then sign the key's absence. A current read waits for a batch above that lock.

**Test.** `StaleAbsenceTest`, and "a lagging voter does not hide a former key" in `payment-identity.test.ts`. No test shows the cost: its expected failure was deleted with the SDK's windows.
