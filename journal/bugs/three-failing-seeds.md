# Three seeds of the campaigns failed

**Found by** the [last campaigns](../checks-0.5.0.md#the-last-runs) of 0.5.0. None showed a lost or wrong entry. Any change of the messages redraws a seed, so each was traced on `2cd58094`, and passes there with the fixes. Scenario tests replace the seeds, and each fails without its fix.

## `archive` 118436: a large region never asked another one

**Symptom.** A segment was damaged on all seven voters of a region, and its retention floor then passed that segment. The voters stayed incomplete without a missing entry, and a retirement that needed their history got no answer.

**Cause.** They lacked the segment's root, and asked one peer per 200 ms. `FastestPeerClient` avoids a peer that lacks the data for 1 s, so the first of six local peers was preferred again before the last had been asked. Regions of four hid that.
The first guess, that pinning the roots stopped at the damaged file, was wrong: a dump showed all roots pinned and a request in flight.

**Fix.** No rating expires directly after a local peer's refusal, so each round ends with a peer of another region. Asking every peer in turn would leave a recovered local peer waiting for the timeouts of all unreachable regions.

**Test.** `RemoteSourceTest.voterOfALargeRegionFetchesSegmentRootsFromAnotherRegion`.

## `combined` 118119: the checker awaited a stopped process

**Symptom.** One look-up of recorded IDs did not end within 2 minutes.

**Cause.** It ran on a twin, which its fault stopped during the check. The blocked backfills only made the look-up slow enough.

**Fix.** `IndexChecker` waits until a look-up ends or its process does, and names the replica. Each process that keeps running must still answer.

**Test.** `RemoteSourceTest.checkOfLookupsEndsForAProcessThatAFaultStops`.

## `archive` 115175: a flush outlived a temporary retention floor

**Symptom.** Just after an `archive disable`, the checker found a recorded range on fewer than f + 1 replicas.

**Cause.** The voters flushed under floor 0, raised it to 1,280, and lowered it again half a second later, before any deletion. They then confirmed from the old flush. The files were intact, but a voter may delete anything below its floor, so the checker is right to count none of it.

**Fix.** `StoredHistory` keeps the highest floor since its flush began, which completes [an earlier fix](flush-predates-lower-floor.md). The checker is unchanged.

**Test.** `StoredHistoryTest.flushFromBeforeATemporaryRetentionFloorConfirmsNothing`.
