# A repeat during an outage rejected paid rows, and replaced their result

An independent, model-run test of the bank's commands found it, with a sorted batch and with a resend without its UETR.

On a stale ledger the run skipped the matching of rows, but still gave final results. Such a run reports only settled payments that are certainly the row's, and all else as pending.
`PaymentLookup` follows claims for sent and unsent rows alike. A result with a pending row replaces no other, whatever the reason; a rule that asked why rows were pending missed this case, and concurrent runs.

Cost: after two incomplete runs, the newer result is in the `.pending` file.

Test: `EditedFileTest.rejectsNoPaidRowOnStaleLedger` and `keepsResultOfConcurrentRunThatFinished`.
