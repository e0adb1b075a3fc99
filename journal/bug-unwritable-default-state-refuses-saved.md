# The TypeScript client refuses IDs that it saved while its default state file was unwritable (open)

**Found by** an independent, model-run test of the fixes of 0.3.0.

**Symptom.** One process warns and pays. After the permissions are repaired, another refuses those IDs in an outage.

**Cause.** `SentIds` sends without state, and assumes that later processes find no file either.

**Fix.** Not tried yet: fail if the file exists, or require an explicit choice to run without one.

**Tests.** None yet.
