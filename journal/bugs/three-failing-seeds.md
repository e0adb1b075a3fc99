# Three seeds of the campaigns fail (open)

**Found by** the [last campaigns](../checks-0.5.0.md#the-last-runs). None shows a lost or wrong entry.

| seed | symptom | what is known |
| --- | --- | --- |
| `archive` 118436 | An operator's command gets no verified answer from either of two regions for 5 minutes, so a retirement never starts. | One segment is damaged on all seven voters of one region, and the first object of its archive too. Its retention floor then passes that segment. It reports no missing entry, but stays incomplete. Both regions keep ordering. The cause is not traced. |
| `combined` 118119 | One look-up of recorded IDs on one replica does not end within 2 minutes. | The scenario drops all responses to backfills meanwhile. Payments go on. The cause is not traced. |
| `archive` 115175 | The checker finds a recorded range on fewer than f + 1 replicas, just after an `archive disable`. | It passes if the checker counts flushed entries whose files were never deleted, so the checker is probably too strict here. That change [once hid a missing flush](flush-predates-lower-floor.md), and was not made. |

The first two pass on `bbac8885` and fail from `73c55553` on. Any change of the messages redraws a seed, so that neither shows nor rules out a regression.

**Fix.** None was tried.

**Test.** `CampaignTest` has an expected failure for each. A change of the replicas can make a seed pass without fixing its cause.
