# After a region's clocks had been ahead, new commands were rejected as expired

**Found by** an independent, model-run check of clients' histories against the promises.

**Symptom.** The clocks were 1 h ahead for 5 s. Afterwards `bank revoke-key` and `member replace` failed with `command_expired`, which would have lasted over 3 h.

**Cause.** The expiry came from the operator's clock, and voters compare it with chain time.

**Fix.** The lifetime starts at the later of that clock and the region's chain time minus 10 s. That chain time is the (f + 1)-th highest that the voters of a confirmed configuration report, so a correct voter has reached it. A lying leader can set chain time up to 10 s ahead, hence the subtraction.

**Cost.** While one region is ahead, a region with a correct chain time accepts such a command for longer than its lifetime, by the offset. No earlier expiry is valid in the region that is ahead. The CLI prints the expiry in a warning.

Refusing to sign there would restore this bug for removals and cancellations, which only that region orders. Comparing an expiry with the network time alone would leave an audit nothing to check.

**Tests.** `ProposalCommandsTest.expiryFollowsAChainTimeThatIsAheadUnlessOneVoterClaimsIt`. `CommandExpiryTest.commandOfARegionWithFastClocksExpiresOnTimeInOtherRegions` shows the cost, as an expected failure.
