# One exception ended all of a bank's look-ups

**Found by** an independent, model-run check of clients' records under random load.

**Symptom.** After a commit under an ID that a conflict had recorded, each resend that needed a further key was unknown until the process restarted. Nothing was logged.

**Cause.** The resolver built a correction with an alternate ID, which a commit cannot have. The exception ended a callback before it had scheduled the bank's next look-up.

**Fix.** A kind without an alternate ID gets no correction, and is a conflict. The four loops of look-ups handle each submission separately, log its exception (`Callbacks`), and schedule their next step regardless.

**Cost.** None.

**Test.** `PaymentIdentityTest.kindWithoutAlternateIdUnderIdOfConflictIsConflict`.
