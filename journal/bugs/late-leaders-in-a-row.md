# Four late leaders in a row kept a correct voter from leading for over 10 s

**Found by** the simulations for [the timeout policy](../timeout-policy.md#options).

**Symptom.** In a region of 13, the first four leaders sent their proposals 600 ms late. A correct voter led after 10.9 to 13.9 s in three seeds. Receipts took up to 2 s meanwhile, and none was refused.

**Cause.** A voter judged lateness only at the end of a window of four timeouts, although a third of the window suffices for the verdict.

**Fix.** It suspects the leader from the middle of the window, once that verdict is certain. A late successor now leads for 1.5 s instead of 3 s. The time still grows with f.

**Cost.** An [overloaded](overload-replaces-leaders.md) leader is replaced sooner too.

**Test.** `LyingLeaderTest.correctVoterLeadsWithinTenSecondsAfterFourLateLeadersInARow`.
