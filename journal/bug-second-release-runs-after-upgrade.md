# A resend is paid again if 0.2.0 added its UETR after the upgrade (open)

**Found by** a model-run review of the [search for added UETRs](bug-released-added-uetr-paid-twice.md).

**Symptom.** A `TxId` is paid after the bank's upgrade claim, and a machine that still runs 0.2.0 answers a resend that adds a UETR. A third form with only that UETR is paid again, as it is by 0.2.0.

**Cause.** 0.2.0 records nothing for the resend, and the search covers only payments before the claim.

**No complete fix is possible.** Let this version pay the `TxId`. The ledger is the same with and without the resend by 0.2.0.
Without it, the third message is a new payment of a bank that has never run an earlier version, and must be paid.

A claim for each message could mark this version's payments, and so cover those that 0.2.0 makes after the upgrade. That was not built: every message of every bank would read its whole, growing feed.
The upgrade steps require upgrading all machines that run a bank's files together.

**Tests.** `EditedFileTest.sendsNoUetrThatTheSecondReleaseAddedAfterTheUpgrade` is expected to fail.
