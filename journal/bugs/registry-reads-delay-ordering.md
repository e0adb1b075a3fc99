# An auditor's reads of the registry delayed every bank

**Found by** an independent, model-run test of limits, on real processes.

**Symptom.** With 200,000 accounts, 500 `ListRegistry` calls a second raised a bank's median receipt from 8 ms to 580 ms. A bank also got 46 MB/s of directory pages, against a limit of 32 MiB/s.

**Cause.** `ListRegistry` scanned up to 131,072 accounts on the replica thread, and `GetDirectory` encoded and signed its page there. Only the answers of workers counted toward the limit in bytes.

**Options.** A charge for each scanned row would make the listing of a large ledger fail with `QUOTA_EXCEEDED`. An image for each call needs a release, which a task that never runs cannot give.

**Fix.** Workers build both kinds of page. `RegistryView` shares the tables' pages, and reads only what commands set, which they write to copies. All calls share one view, which is dropped 5 s after its creation.
Every answer now counts toward its principal's bytes, and a principal above its rate starts no read. `GetMembership` describes the members once per tick.

**Cost.** One hand-off to a worker for each page. The `responsive` flags of `GetMembership` can be 100 ms old. A view can retain copied pages for 5 s.

**Tests.** `RegistryReadTest`.
