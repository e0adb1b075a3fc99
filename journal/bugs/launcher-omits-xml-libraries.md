# The launcher gave the gateway no XML libraries

**Found by** preparing a benchmark, before release.

**Symptom.** The gateway and `--camt053` lacked JAXB, although every test passed.

**Cause.** Tests run with every library, and the launcher selects them per command.

**Fix.** The launcher adds them for these commands.

**Test.** `pay_with_iso20022` in `bin/check-distribution`.
