# `proposal submit` through another region skipped the handover

**Found by** an independent, model-run test of membership changes, and one of the operator's tools.

**Symptom.** With a profile of another region, a replacement ended at once with "wipe its disk". Two tolerated faults then lost over 230,000 saved transfers.

**Cause.** The command followed the change through the profile's region, whose replicas rarely hear from another region's retiring member, and so called it silent.

**Fix.** Only the voters of the member's own region release a disk ([the rule](pause-skips-handover.md)). The command is still submitted through the profile's region, and then followed through the member's, from the command's position on.

**Cost.** A second connection.

**Test.** `HandoverTest.anotherRegionDoesNotReleaseAVoter`, and `RegionCommandsTest.replacementThatIsSubmittedThroughAnotherRegionEndsWithItsHandover`.
