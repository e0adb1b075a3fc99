# An old view of the membership hid a new region from `status`

**Found by** a model-run review of [the fix for false views](false-view-hides-outage.md), and reproduced with edited replies.

**Symptom.** `kestrel status` omitted an added region, and exited with 0.

**Cause.** `status` needs no quorum, so it takes any view on which f + 1 voters agree. A liar and a lagging voter can agree on an old one.

**Fix.** If f + 1 voters of a polled region report a later network epoch, `status` takes that region's list. If that list is old too, it exits with 1.

**Second fix.** In a network of one region, only one voter may report the addition, and its word cannot be told from a lie. `status` then reads the membership at a current checkpoint, which a lagging voter cannot answer. Without a quorum for that, it exits with 1.

**Cost.** A second poll in that case.

**Test.** `RegionCommandsTest.statusListsARegionThatTheHomesViewLacks` and `statusConfirmsItsViewIfOneVoterReportsALaterOne`.
