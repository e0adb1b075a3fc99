# `recover` could not keep the entries before a gap

**Found by** an independent, model-run test of the operator's tools, on real processes.

**Symptom.** A region returned by a snapshot, and the others were lost during its backfill. Its disks had the first 22,000 entries, a gap, and the snapshot. `recover prepare --accept-loss` failed, so only an old backup could be recovered, which voided 20,001 transfers that four intact disks held.

**Cause.** A source's ledger reaches at least its newest snapshot, and any missing entry below that was an error.

**Fix.** With `--accept-loss`, `prepare` then finds the first gap, and audits the whole requests before it. The report names the gap. A disk that ends beyond it vouches for nothing, so those entries need a receipt, a backup or `--unproved keep`. The check for a live old network also tries the voters of the newest snapshot.

**What remains.** If an archive is recorded to have the missing entry and does not serve it, the command still fails, since an outage of a store must not void the history. If that archive is lost for good, pass copies of the disks without their `snapshots/`. `recover inspect` shows no preview.

**Cost.** The prefix is read three more times.

**Test.** `DamagedSourceRecoveryTest.keepsTheEntriesBeforeAGapOnlyByAnExplicitDecision`.
