# Liars can use up a correct voter's budget at the leader (not reproduced)

**Found by** a model-run [review of the protocol code](../review.md).

**Suspicion.** Several liars send valid commands to one voter only. It forwards them when they are overdue, and the leader charges it a signature per 64 bytes: 500 a second, with a burst of 2,000. Beyond that, the leader would drop the voter's control messages.

**Result.** It does not repeat. In the simulator, 11 liars in regions of 13, 10, 7, 4 and 4 voters sent registrations of 1 or of 15 keys for 40 s. The leader dropped no message.

**Why.** A liar has one valid command at a time, and its next waits until that has executed. It can register 16 keys, and discard them only four times, then once a minute. Its commands so cost about 200 signatures in all, and 50 a minute after that.

By calculation, the budget can still run out with 80 or more liars, or while a voter lags for seconds and forwards commands that have executed. Its debt then lasts half a second. Its own records also go to all other voters, which forward them, and one suspicion changes no leader.

**Tests.** `LyingMemberCommandTest.validCommandsDoNotExhaustTheBudgetOfTheVoterThatForwardsThem` runs the first 5 s.
