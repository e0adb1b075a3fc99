# A learner that misses its cancellation is never released

**Found by** a run in the simulator, and an independent, model-run test on real processes.

**Symptom.** A learner is down, paused or cut off during `member cancel`. It keeps reporting the role of a learner, and never `can_be_switched_off`. Nothing is lost. Only the simulator delivers the cancellation after a pause.

**Cause.** Peers serve an unlisted replica only configuration proofs, and a cancellation changes no configuration.

**Fix.** None was built. The voters' word that they do not list it is not enough: it knows neither whether it was a voter meanwhile, and so has keys to erase, nor what its region has dropped since. A safe release needs a new request that proves both. Adding it again, and cancelling it while it runs, releases it, in the simulator and on real processes.

**Cost.** Two more commands for that disk's release.

**Test.** `DiskReadBackTest.learnerThatWasDownDuringItsCancellationIsReleased` is the expected failure, and `learnerThatWasDownDuringItsCancellationIsReleasedAfterASecondOne` shows the way around it.
