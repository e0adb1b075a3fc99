# A read-back hid what else `status --wait` waited for

**Found by** a model-run reading of the upgrade from 0.4.0.

**Symptom.** After an earlier retirement, each upgraded voter [reads its disk back](status-skips-disk-read-back.md), and `status --wait` does not succeed meanwhile. The manual allowed the next restart once that was the only problem. But the progress named only each region's first unhealthy voter, and nobody was checked for being behind. An operator could restart a second voter while the previous one did not vote yet.

**Cause.** The command treated a read-back of 40 minutes like a problem of a few seconds.

**Fix.** The progress names every other problem first, and the check of the ledger's size no longer waits for the read-backs. Once nothing else is left it prints `Only read-backs remain`, which is the manual's sign for the next restart.

**What remains.** The command still exits with 1 if a read-back outlasts `--wait`: with 10 minutes, from about 120 GB by calculation. Its success also releases retired disks, and no replica can know whether they have been wiped. Exempting a retirement from before the upgrade, or a network under rules 4, would bring that loss back. Exempting a network with voters of 0.4.0 would not cover the last restart.

**Cost.** None.

**Test.** `RegionStatusTest.readBackHidesNoVoterThatDoesNotVote` and `onlyReadBacksRemainIfAllRegionsAreListedAndNoVoterIsBehind`.
