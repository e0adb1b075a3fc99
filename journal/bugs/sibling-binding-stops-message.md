# A pending return named a false cause, and advised a cancellation

**Found by** an independent, model-run test of the clients.

**Symptom.** A pacs.004 with two returns of each payment was paused for 6 s. Many returns were `PDNG` because "another process of the state file may have refused this ID", with the advice to cancel again.

**Cause.** The [bindings](follow-up-resend-finds-other-original.md) of one original share an alternate ID. One was refused for its outdated directory, which ended the other as unknown. A binding is a cancellation, and the status repeated the SDK's text for one.

**Fix.** Such a status now names the binding, and asks for the message again.

**What remains.** The message still stops there, as it can after any pause. Its repetition completes it.

**Test.** None in the suites: only the text changed, and the pause cannot be timed there.
