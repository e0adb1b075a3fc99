# A day was reported as open after other voters had closed it

It was noted when closed days were designed ([closing-the-day.md](../closing-the-day.md)). A client could get `DAY_NOT_CLOSED` just after another had the closing position.

**Cause.** A close adds no entry, so a current ledger can be a cut behind it.

**Fix.** If the day has ended by the home's chain time, or ends within a minute, `DayReader` waits until a quorum has executed a later batch, and asks those voters again. The cut with that batch follows every cut that had committed before the read.

**Cost.** That failure takes up to a heartbeat and a transfer's latency longer. A home whose clocks are over a minute slow still answers at once.

**Test.** `DayReadTest.doesNotCallADayOpenThatLaggingVotersAreAboutToClose`.
