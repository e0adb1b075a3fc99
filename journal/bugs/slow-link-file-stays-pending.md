# A large file stayed pending on a slow link

**Found by** an independent, model-run test of the clients.

**Symptom.** At 1 Mbit/s, three runs of 20,000 rows paid only 8,263.

**Cause.** A run opened 16,384 transfers at once. The SDK sent overdue requests again while their first copies were still queued, and each repeat began with the paid rows.

**Fix.** `WindowLimit` starts at 512 open rows. Each outcome within 1.5 s adds one, and each later one removes one. The same file completes in one run of 85 s.

**Cost.** By calculation, five round trips until the window is full. Rows that always take over 1.5 s stay at 512 at a time.

**Tests.** `PendingResultTest.opensFewRowsWhileOutcomesAreSlow`.
