# After a region's clocks had been ahead, new commands were rejected as expired

**Found by** an independent, model-run check of clients' histories against the promises.

**Symptom.** The clocks were 1 h ahead for 5 s. Afterwards `bank revoke-key` and `member replace` failed with `command_expired`, which would have lasted over 3 h.

**Cause.** The expiry came from the operator's clock, and voters compare it with chain time.

**Fix.** The lifetime starts at the later of that clock and the region's chain time minus 10 s. That chain time is the (f + 1)-th highest that the voters of a confirmed configuration report, so a correct voter has reached it. A lying leader can set chain time up to 10 s ahead, hence the subtraction.

That had a cost. While one region was ahead, the others accepted such a command for longer than its lifetime, by the offset. It remains before rules version 4.

| option | result |
| --- | --- |
| Refuse to sign there | Restores this bug for removals and cancellations, which only that region orders. |
| Compare the expiry with the network time alone | That time stands still while ordering does. A batch from long after the expiry could then hold any command, and an audit would have nothing to check. |
| **Sign the offset separately** | The network time is compared with the true expiry, and the batch's timestamp with the expiry plus `chainTimeLeadMillis`. |

The last accepts no batch that rules 3 rejected. It needs command format 3, which is written only if a region is ahead.
An audit checks only the batch's bound, since a command's entry has no network time. If a majority of the regions is ahead, the lifetime counts from the network time, and lasts a third longer while that slows down.

**Tests.** `ProposalCommandsTest.expiryFollowsANetworkTimeThatIsAheadUnlessOneVoterClaimsIt` and `chainTimeThatIsAheadInOneRegionDoesNotDelayTheExpiry`, and the three tests on fast clocks in `CommandExpiryTest`.
