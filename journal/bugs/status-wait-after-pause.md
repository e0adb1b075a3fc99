# `status --wait` succeeded for a region that lacked saved entries

**Found by** an independent, model-run test of durability.

**Symptom.** Just after a pause of a whole region, the command exited with 0 while its voters had 3,076 to 14,340 of 50,004 entries.

**Cause.** Each voter was compared only with its own region.

**Fix.** When all regions first look healthy, the command takes the largest ledger size that f + 1 voters of any region report, and waits until every voter has reached it. The target is fixed, because a moving one is never met under load.

**Cost.** At least one more poll under load. With `--region`, one poll of the other regions.

**Test.** `RegionCommandsTest.statusWaitsForARegionThatIsBehindTheOthers`.
