# One lying voter made `status --json` fail with an internal error

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** With 499 nested arrays as one voter's details, the command printed a stack trace and no status.

**Cause.** The parser and the writer both allowed a depth of 500, and the output embeds the details.

**Fix.** Details deeper than 32 levels or longer than 2²⁰ characters count as absent. A voter's version and refusal are cut to 500 characters and lose their control characters, and a root of the wrong length is omitted. The dashboard reads the same rows.

**Cost.** None.

**Test.** `VoterDetailsTest`.
