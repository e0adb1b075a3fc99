# The dashboard shows a cut-off region's replicas as in sync (open)

**Found by** a model-run review of the operator's tools.

**Symptom.** On real processes, a cut-off region had 3 of 103 entries. By the code of `dashboard.js`, its replicas then show as in sync, although its card says that it refuses writes.

**Cause.** The page compares a replica only with its own region. `kestrel status` also compares the regions.

**Fix and tests.** None yet.
