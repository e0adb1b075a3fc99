# A rollout that waited for `/readyz` lost the history

**Found by** an independent, model-run test on real processes.

**Symptom.** Four voters got an empty disk in turn, each once all answered `/readyz` with 200. A million saved transfers were then on no disk, and `kestrel status` exited with 0.

**Cause.** Once an ID run is certified, a voter takes writes long before it has the entries. The probe, the margin and the exit code asked only whether it votes.

**Fix.** A voter's health report says whether it lacks history, and `FailureMargin` turns the reports into every signal. Load balancers have `/servingz`.

| case | why `history_complete` alone was not enough |
| --- | --- |
| an old disk | It has no gap until it installs a snapshot. So it must first reach the ledger sizes that a quorum reported after its start. |
| a power loss | The backfill does not sync. The end of each gap now starts a flush, and readiness follows it. |
| a failed archive | Voters keep expired files that they cannot read back, and a new disk fetches only from the floor. |
| a restart within 5 s | The peers took the ended process's last report for the new one's, so their margin went 0, 1, 0. A disconnection now voids the report. [A second test](../checks-0.6.0-replicas.md) found this. |
| another voter is the incomplete one | A controller may probe only the voter that it restarted. |

| rule for the peers of an incomplete voter | result |
| --- | --- |
| always ready | Rejected by the last case above. |
| ready while f + 2 copies exist | It loses nothing, but exceeds the f incomplete voters that promotions allow. |
| ready while the margin is positive | A stopped voter of four would fail every probe and `status`, which breaks scripts of 0.5.0 that start three voters. |
| ready unless there is no margin and a voter lacks history | Chosen. A ready voter implies 2f + 1 copies. |

**What remains.** A voter that was wiped and has not started yet looks like any stopped one. Only its own probe, the margin and `status --wait` stop for it. A liar can fail its peers' `/readyz` in a region without further margin, which stops a rollout and no payment.

**Cost.** One byte per health report, and one flush per start or closed gap. `status` polls for 3 s before it reports a lack of history.

**Test.** `ReadinessTest`, `HealthReportingTest`, `RegionStatusTest` and `deploy/alerts-test.yml`.
