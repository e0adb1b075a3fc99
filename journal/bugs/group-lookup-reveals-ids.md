# A group look-up revealed another bank's IDs

**Found by** an independent, model-run test.

**Symptom.** Any bank could learn whether another had used a transfer ID, and at which position. It asked for a group of that ID with an expiry of 0, and varied `ledger_size`.

**Cause.** An unused ID gave "expired". So did an ID of another use inside the prefix, but one beyond it gave "no position", without a look at its entry.

**Fix.** The entry is read wherever it lies. One that does not match the terms gets the answer of an unused ID, and one that matches requires a party of the group.

**Test.** `ApiAuthorizationTest.groupLookupAnswersAlikeForAUsedAndAnUnusedIdOfAnotherBank`.
