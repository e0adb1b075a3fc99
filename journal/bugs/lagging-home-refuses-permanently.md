# A new home that lagged caused a permanent refusal

**Found by** an independent, model-run check of the promises on real processes.

**Symptom.** A bank was moved to a region that was cut off. The SDK followed the move, and then refused transfers with `WRONG_REGION`, naming the old home. The gateway answered 403 instead of 503.
The simulator showed the same after a retirement whose successor was cut off. The TypeScript client kept retrying, but its `detail` named the old home.

**Cause.** `WRONG_REGION` is temporary only with `bank_moved`, which a ledger before the bank's first move does not set. So f + 1 correct but outdated voters failed the admission check,
until the new session counted the region as unavailable.

**Fix.** The SDK converts `WRONG_REGION` without `bank_moved` to `BEHIND`, for every call, if it has verified a move of the bank or the retirement of the named home.
The poll for a bank's home reads the acknowledgements themselves, so it still follows a move back. The TypeScript client compares the voter's home generation with its own.

**Limit.** A client that is configured with the new home, and has verified no move, has nothing to compare with. [A later fix](new-client-wrong-region.md) covers it.

**Tests.** In `BankMoveTest`: `refusesTemporarilyUntilTheNewHomeHasExecutedTheMove`, `followsAMoveBackFromAHomeThatHasExecutedNeitherMove` and `refusesTemporarilyUntilTheSuccessorHasExecutedTheRetirement`.
In `bank-client.test.ts`: "reports BEHIND until the new home has executed the move, and follows a move back".
