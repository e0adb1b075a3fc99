# The repair of a slow archive blocked a retirement for minutes

**Found by** seeds 100508 and 100628 of the campaign `archive`.

**Symptom.** One segment was damaged in a store that answers in 1.5 s. The repair of its range of 36 objects had not ended after 5 minutes, so the retired region was not released. Nothing was lost.

**Cause.** A repair uploads the whole range again. It read each of the 16 partitions of an ID run's group with its own request, one after another. That took 24 s for each such object, while the next voter allows 2 s before it starts its own upload.

**Fix.** A repair reads a group from the replaced range with one request, and verifies each partition. Only if that fails does it fetch the partitions from other sources.

**Cost.** One more request for a damaged group.

**Test.** `SlowArchiveRepairTest` allows 90 s. The repair takes 59 s of virtual time, and took 130 s. Both seeds pass with the fix on the commit that failed them.
