# A rejected UETR, or a resend to a never-listed agent, was `ACSC`

**Found by** an independent, model-run test of ISO 20022 messages.

**Symptom.** A UETR that got `AM05` for its exact hash was `ACSC` in look-ups. After any change of the directory, a paid message with an `InstdAgt` that was never listed got `ACSC`.

**Cause.** Only the file layer compared the exact hash, since nothing told it from the hash of fractions. No hash covered `InstdAgt`, and the directory has no history.

**Fix.** A transaction's file hash starts with a marker, and has 16 bits of a hash of both sides' agents. `PaymentContent` and `content.ts` compare the exact hash for every interface. An unlisted agent keeps a payment's outcome only if it is the recorded one.

**What remains.** An entry of 0.4.0 has neither hash.

**Cost.** The hash of a message's IDs has 16 bits, so one in 65,536 payments by another file is reported as by an earlier run. One other pair of agents in 65,536 passes. With 12 bits, an independent, model-run test met a collision by chance.

**Test.** `Iso20022Test.doesNotReportATransactionWithRejectedDetailsAsSettled` and `doesNotReportAResendToANeverListedAgentAsSettled`.
