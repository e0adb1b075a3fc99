# A failing look-up delays all transfers of a bank with a history

**Found by** `RefusalTest`, whose voters accept writes and fail every look-up, after the [history check](../former-keys.md) was extended to sole IDs.

**Symptom.** While no f + 1 voters can decide one key of the check, as with an unreadable ID run, the bank's later transfers on that SDK connection wait behind it, up to their deadlines. No answer is wrong. A bank that started migrated is not affected.

**Cause.** The check keeps the queue's order, and a replica fails a whole look-up for one key that it cannot resolve. Sending the transfer unchecked could pay it twice.

**Fix.** A replica leaves an unresolved key undecided, and fails the look-up only if it resolves none. A transfer that is still unchecked after one look-up leaves the queue.
`HistoryCheck` retries such transfers in separate look-ups. They return to the queue once they are checked, or when the queue is refused.

**Cost.** Transfers behind a failing look-up still wait for that one look-up, at most its timeout of about 1 s.

**Tests.** `RefusalTest.failingHistoryCheckDelaysNoOtherTransfer` and `deferredHistoryCheckEndsAtItsDeadlineOrAtClose`. The test that found it again uses a bank with a history. The replica's partial answer has no test of its own.
