# The gateway answered a refusal with the status of an unknown outcome

**Found by** an independent, model-run test of the gateway and the verifiers.

**How it showed.** With `--timeout 3s` and a hanging region, a transfer got 504 with `"status": "refused"`.

**Cause.** A transfer that was never sent is refused with `DEADLINE_EXCEEDED`, and refusals used the status table of reads.

**Fix.** That refusal is 503.

**Cost.** None.

**Test.** `SubmissionRoutesTest`, for every error code.
