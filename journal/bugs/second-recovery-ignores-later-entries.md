# A second recovery could not continue a state from before the first

**Found by** reading the code, after a model-run test saw `recover inspect` reject the extracted archive of a recovered network.

**Symptom.** The only intact snapshot was from before the first recovery, as in that recovery's output or a short archive. The stored entries after it were not used.

**Cause.** A replay from a snapshot assumed that it was of the newest network, so it never applied the recovery.

**Fix.** It starts in the network of that state. If the sources end before the first recovery's entries, the error names the directory that has them.

Voiding those entries too was rejected. The new genesis certifies them, each first replica's machine has a copy, and every reader of a lineage would need a second rule.

**Cost.** None.

**Test.** `RecoverCommandTest.continuesTheLedgerBesideTheOldNetworkAndRecoversAgain`.
