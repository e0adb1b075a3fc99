# A change of leader moved a pinned relay

**Found by** seed 1 of `ThinLinkTest` with UDP blocked. The region had not recovered 40 s after an outage of 3 s.

**Cause.** A pin counted only for the current leader and for the chain's usual relay. The leader relays the cuts, so its replacement moved that stream on a full link, and batches crossed it twice.

**Fix.** A leader that relays keeps its rank for as long as it pins it.

**Test.** That seed of `ThinLinkTest.regionRecoversFromAnOutage`.
