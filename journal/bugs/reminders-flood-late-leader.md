# Reminders flooded a late leader

**Seen** in one of two runs of [the main job](../main-job-on-all-voters.md): after a handover, three leaders in turn fell behind and were replaced. Each received 20 to 47 MB/s instead of 8, and its ordering thread was saturated.

**Cause, by reading.** After one overdue request, a follower stops forwarding for 5 s. It sends up to 150 bundles a second, and reminds the leader of each. A reminder carries f + 1 attestations,
and each of those lists up to 128 open bundles in 4.6 KB. For 12 followers that is 41 MB/s, which fits the measurement. The later the leader, the more it received.

**Fix.** Reminders have a budget of 128 KiB a second; overdue proofs do not depend on them. Bundles and attestations become up to three and four times rarer as more bundles are open.
In `BacklogTrafficTest`, one follower of four sent megabytes of reminders in two seconds without the budget. The collapse itself was not reproduced, so only further runs can show that this was its whole cause.

**Still open.** At the main job's rate, a follower has about five signatures per bundle, and forwards them. The leader then verifies nearly every signature of its region, which is what the design meant to avoid.
