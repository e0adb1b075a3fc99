# One bank's look-ups delayed those of others

**Found by** model-run readings of the ordering code.

**Symptom.** None was shown on real processes.

**Cause.** The second stage of an ID look-up had a queue for the bank of the key.

- All reservations' ends are keys of no bank, so all readers shared one queue. A bank's read of a group or of an incoming payment waited in the queue of the other bank, ahead of that bank's own requests.
- A lying voter could relay a bank's old, recorded requests, whose look-ups then filled that bank's queue.

**Fix.** A settlement read waits in a queue of its caller. The pool drops a peer's request that has expired, before any check. A live request's keys are recent, so they are in local tables.
Charging the reads to the relay's budget was rejected on paper: a bank could then exhaust the budget of a correct voter.

**Cost.** None.

**Tests.** `ReadBudgetTest.settlementReadsWaitInTheQueueOfTheirCaller` and `RequestPoolTest.checksNoExpiredRequestOfAPeer`.
