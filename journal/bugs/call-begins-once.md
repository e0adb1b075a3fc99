# A call that read before it submitted was paid after a refusal, and after its deadline

**Found by** independent, model-run tests of the SDK, the gateway and returns.

**Symptom.** A retry was refused, and then an earlier call paid the ID. Queued returns ended after many timeouts, and were paid long after. A second return was held in an outage. A batch of 1,000 names took up to 57 s.

**Cause.** Only `submit` counted a key as open, took the refusal baseline and started the deadline. Returns, commits, rejections, messages and payments with a name or `TxId` first read or queued, with a timeout for each step. A batch read the bank's identity once per name.

**Fix.** Such a call begins as an `OpenCall`, which fixes all three, and hands them to its submission. While it reads or queues, an outage or its deadline ends it by the rules of any refusal. The deadline is checked again just before a request first leaves. A batch reads the identity once, and looks its keys up in pages. A return that its look-up answers is noted as another client's ID.

A message or a file learns its keys during the call. It relies on the baseline alone, which a profile's state file provides; a file's rows keep their own deadlines. Both repeat refused rows, so a row gets a new baseline after its own refusal, unless another caller has refused it too. Another refusal within the same sync can still be missed.

**A regression.** A repeated pacs.004 spent its deadline on the returns that were recorded, two reads each in sequence, and stopped making progress. An independent, model-run test found that. Those are now looked up concurrently; `FollowUpProgressTest` covers it.

**A failed read.** A read that failed before the deadline, as with `BEHIND` on a stale ledger, ended a return with an exception, and a commit at the gateway with 503, even if an earlier call had sent the ID. A model-run check of the clients' records showed it.
A transient failure now ends the call by the rules of a refusal (`OpenSubmissionTest.givesAnOutcomeAfterATransientFailureOfAReadOfItsCall`).

**Cost.** A call that never sent its transfer now ends as refused (503), where a read's timeout gave 504. In an outage, a retry of a return that only another state file has sent is refused, like that of a payment. A large message of follow-ups ends at the timeout, with the rest pending.

**Test.** `CallLifecycleTest` runs every operation through an outage, a deadline, a concurrent retry, a cancelled future and a failing signer, and fails for a method of `BankClient` or `Feed` that returns a future and is not listed. Across processes: `OpenSubmissionTest.doesNotSendAnIdThatAnotherProcessRefusedDuringItsCallsRead` and `runRepeatsItsRefusedIdUnlessAnotherProcessRefusedIt`.
