# A moved bank's lagging home refused a new client for good

**Found by** an independent, model-run test of the SDK.

**Symptom.** `WRONG_REGION` told the bank to connect to its former home.

**Cause.** The admission check took the rejection of voters that said themselves that they do not commit. See [the earlier fix](lagging-home-refuses-permanently.md).

**Fix.** While f + 1 voters lack a live quorum, `WRONG_REGION`, `UNKNOWN_BANK`, `UNKNOWN_KEY` and `NOT_MIGRATED` from that check become `BEHIND`.

A healthy successor can be a moment behind too, which `CurrentReadTest.givesAMovedBankNoReceiptWhileItsRetiredHomeConfirmsReads` showed. So `WRONG_REGION` counts only if the voters repeat it after a current head. That delays a true one by one read.

Voters notice that they are cut off only after about 2 s, and those of a slow region not at all. A repeated `WRONG_REGION` therefore becomes `BEHIND` too if that head was not current.

**What remains.** A key that no voter knows fails the session before this check.

**Cost.** A real mistake of that kind is named in the detail only, until the outage ends.

**Test.** `BankMoveTest.refusesANewClientTemporarilyUntilTheNewHomeHasExecutedTheMove` and `refusesANewClientTemporarilyBeforeTheNewHomeNoticesItsPartition`; `SubmissionTest.reportsAWrongRegionAsTemporaryWithoutACurrentHead`.
