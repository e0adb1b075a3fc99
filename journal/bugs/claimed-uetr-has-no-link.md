# A second UETR got the outcome of an old payment

**Found by** an independent, model-run reading of the code.

**Symptom.** Release 0.2.0 or 0.3.0 added a UETR to a payment by a claim. Outside a file, another UETR with that `TxId` was saved too.

**Cause.** A claim records no link, so nothing led from the `TxId` to the first UETR.

**Fix.** `kestrel bank migrate` records a cancellation that stands for each such UETR, and so takes the link.

**What remains.** Two resends with different details of a payment that an earlier release's file made do not exclude each other outside files. Only a file has the text that the old hash covers.

**Cost.** The command reads the bank's whole feed, also for a bank that started migrated.

**Test.** `HistoryLinkerTest`.
