# A moved bank's expired requests were never refused

**Found by** a model-run review of the journal.

**Symptom.** Once a state file had used two active homes for a bank, an expired request of that bank was sent again until its deadline, and could end only as saved or unknown.

**Cause.** A proof of absence holds for one chain's time, and the client could not tell which home's proof covered an ID.

**Fix.** The record of sent IDs has the bank's latest home generation, and its homes and absences per generation. Execution drops the requests of earlier generations, so the latest home has all their entries. Its proof counts if the client read a current head of that home after it had learned the generation, which rules out a home that lags behind a move away and back. A later generation voids the proof.

**Cost.** One current read per move, before the first proof of absence. A program of 0.4.0 that shares the state file records no generation, so its request after a further move is compared only by its expiry.

**Test.** `BankMoveTest.refusesAnExpiredRequestOfABankThatHasUsedTwoHomes` and `SentIdsTest.acceptsOnlyTheAbsenceOfTheLatestHomeGeneration`.
