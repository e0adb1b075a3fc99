# An edited batch row was paid again if a new row had its old amount

An independent, model-run test of the clients found it: Anna's 100.00 became 150.00, and Bob was added with 100.00. Anna got both.

The name's claim compared sets of IDs, and Bob filled the gap. The first version of the rule for unmatched payments missed this too: it applied only where the payment's own group had an unpaid row.
It applies to the whole file, and the claim of the order covers the details of all rows, which stops a concurrent run with exchanged amounts.

Cost: an interrupted batch must be finished with its own details.

Test: `EditedFileTest.sendsNoEditedBatchRowWhoseOldAmountAnotherRowHas` and `sendsNoBatchWhoseAmountsAreExchangedDuringARun`.
