# One replacement waited 90 s for its learner (not reproduced)

**Found by** an independent, model-run test of the operators' tools, once in over 130 replacements. We have no logs of it.

**Attempts.** We simulated 200 replacements, with and without traffic, with a slow learner, and with the learner started before or after the command. The slowest took 2.9 s.
We also read each step that the report of readiness waits for: the snapshot, the restart nonce, the keys and the report itself. Each request is repeated until the ledger shows its effect.

**No change, and no test.** If it recurs, keep the learner's log. `snapshot_installed`, `restart_nonce_committed` and `member_report_submitted` show which step is missing.
