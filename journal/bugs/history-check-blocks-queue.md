# A failing look-up delays all transfers of a bank with a history

**Found by** `RefusalTest`, whose voters accept writes and fail every look-up, after the [history check](../former-keys.md) was extended to sole IDs.

**Symptom.** While no f + 1 voters can decide one key of the check, as with an unreadable ID run, the bank's later transfers on that SDK connection wait behind it, up to their deadlines. No answer is wrong. A bank that started migrated is not affected.

**Cause.** The check keeps the queue's order, and a replica fails a whole look-up for one key that it cannot resolve. Sending the transfer unchecked could pay it twice.

**A fix** needs replicas that leave only that key undecided, and a queue that lets other transfers pass it.

**Tests.** `failingHistoryCheckDelaysNoOtherTransfer` is expected to fail. The test that found it now uses a bank that started migrated, with its workload and limits unchanged: no client of another bank may send 3 in 8 of its IDs while all look-ups fail. No second reader has checked that change.
