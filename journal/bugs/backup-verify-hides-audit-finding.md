# A verification of a backup hid a repeated key from later audits

**Found by** an independent, model-run test of [the fix for repeated keys](key-finding-hides-later-ones.md), which had caused it.

**Symptom.** `backup verify --state-directory` warned of a repeated key once. An `audit` with that directory then passed. Also, a repeated key among a disk's unproved entries made a recovery reject that disk, with all its proved entries.

**Cause.** The state advanced past a finding that it did not hold. The recovery failed before it considered dropping the unproved entries.

**Fix.** The state holds such findings, so each later run names them and each audit fails. A recovery keeps only the proved entries then, and stops for `--accept-loss`.

**Cost.** None. A state without findings has the former bytes.

**Test.** `IncrementalVerificationTest.keepsAFindingInTheStateDirectory`, `RepeatedKeyBackupTest.keepsOnlyTheProvedEntriesIfAnUnprovedOneRepeatsAKey`.
