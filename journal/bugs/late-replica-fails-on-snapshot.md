# A replica of 0.2.0 that missed the activation of rules 3 exits with a decoding error (open)

**Found by** an independent, model-run test of the upgrade.

**Symptom.** It exits with a `DecodeException` instead of logging `rules_unsupported`. It catches up once it is upgraded.

**Cause.** It downloads a snapshot of format 3 before it executes the activation.

**Fix.** None. It has to stop either way, and the message is in released code. The upgrade steps name it.

**Tests.** None, since it needs the programs of 0.2.0.
