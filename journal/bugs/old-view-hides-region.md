# An old view of the membership hid a new region from `status`

**Found by** a model-run review of [the fix for false views](false-view-hides-outage.md), and reproduced with edited replies.

**Symptom.** `kestrel status` omitted an added region, and exited with 0.

**Cause.** `status` needs no quorum, so it takes any view on which f + 1 voters agree. A liar and a lagging voter can agree on an old one.

**Fix.** If f + 1 voters of a polled region report a later network epoch, `status` takes that region's list. If that list is old too, it exits with 1.

**What remains.** In a network of one region, one further voter's word cannot tell an addition from a lie.

**Cost.** A second poll in that case.

**Test.** `RegionCommandsTest.statusListsARegionThatTheHomesViewLacks`.
