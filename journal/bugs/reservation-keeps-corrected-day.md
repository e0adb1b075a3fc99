# After a move, a reservation left the wrong day's total

**Found by** a model-run reading of the ledger, and reproduced in a unit test.

**Symptom.** A bank reserved an amount while its home's clocks were a day ahead, and then moved. The reservation expired, and the daily total kept its amount.
If it expired a day later, it lowered a total that had never counted it, and the bank paid beyond its limit. A reservation from before the clocks' step did the same.

**Cause.** A reservation has the day of the total that counted it. [The correction of a total's day](daily-limit-after-retirement.md) left that unchanged, and made days recur.

**Fix.** Under rules version 5, a correction gives the total's reservations its new day, and the bank's other ones in that currency no day. That holds for a move, a retirement, the activation and a payment's correction.

**Cost.** One pass over the open reservations for each correction, which only wrong clocks cause. The bug stays in a network until it activates version 5.

**Tests.** `MovedBankLimitTest.expiredReservationLeavesTheCorrectedTotal` and `reservationLeavesNoTotalThatDidNotCountIt`. The first under rules 4 is an expected failure.
