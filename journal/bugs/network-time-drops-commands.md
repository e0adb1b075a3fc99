# After other regions' clocks had been ahead, a region dropped every command

**Found by** an independent, model-run test of [rules version 3](expired-command-executes.md), which caused it.

**Symptom.** Two of three regions had clocks an hour ahead for 5 s. Each new command through the third then timed out without a reason.

**Cause.** Execution compared the expiry with the network time. The voter's check and the SDK's choice of an expiry used only the region's chain time.

**Fix.** A voter rejects by the later of both times, and reports the network time in `ReplicaState`. A lifetime starts at the time that f + 1 voters report.

**Cost.** None.

**Tests.** `CommandExpiryTest.regionWithCorrectClocksReportsANetworkTimeThatIsAhead`.
