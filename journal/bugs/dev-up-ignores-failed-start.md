# `kestrel dev up` succeeded although a replica could not start

**Found by** one failure of `GuideTest.followsRunbooks` in CI.

**Symptom.** After `dev down --replica`, `backup restore` and a successful `dev up`, the restored replica was not running, and `status --wait` timed out. The test kept no log.

**Cause.** `dev up` returned once each region committed, which three of four voters do. It did not wait for the replica that it had just started, so it missed that replica's exit.

Why the replica exited is not proved. The test held no lock on a stopped replica's ports, while concurrent tests drew theirs from the same range. Occupying one of those ports
gives the same symptom. We also suspected the restore of an empty backup, but 75 repetitions on 2 cores, in a network namespace of their own, all passed.

**Fix.** `dev up` waits until each replica that it started listens, and fails with the replica's error otherwise. That adds the replica's start time to a partial restart.
`GuideTest` holds the locks on its sandbox's ports, and prints the end of each log when a page fails.

**Test.** `DevCommandTest.failsIfARestartedReplicaCannotListenAlthoughItsRegionCommits`, which got exit code 0 without the fix.
