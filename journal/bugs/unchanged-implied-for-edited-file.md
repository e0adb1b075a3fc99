# `--unchanged` was implied for an edited file

**Found by** an independent, model-run test of the fixes of 0.3.0.

**Symptom.** A row is inserted into a batch that 0.1.0 paid, and a run of 0.2.0 is killed. The next run swaps the results of two rows of equal amounts. The totals are
right.

**Cause.** `ResultFile` accepts any newer `.partial` file as proof that the file is unchanged, and both releases write that name.

**Fix.** The partial file vouches only for payments whose chain time follows the file's last change. Always requiring the option would break the promise that the same command finishes a killed run.

**Cost.** The machine's clock is compared with chain time. If it is ahead, the run may ask for the option. If it lags by more than the time between the payment and the edit, the edit is missed.

**Tests.** `EditedFileTest.impliesUnchangedOnlyForPaymentsAfterTheLastEdit`.
