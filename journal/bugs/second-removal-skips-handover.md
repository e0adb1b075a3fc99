# A voter that was removed and added again handed over nothing

**Found by** an independent, model-run test of membership changes.

**Symptom.** Its second removal ended at once with "can be switched off". Two tolerated faults then lost over 230,000 saved transfers.

**Cause.** `HistoryHandover` kept its result and its confirmations for the life of the process. No campaign added a removed voter again.

**Fix.** A new admission clears them, and a confirmation counts for 3 s, so that f + 1 voters hold the history at one time. A diverged voter confirms nothing. A cancelled learner hands over too, since it may have been a voter.
After a restart from a snapshot that does not list it, a replica finds its former membership in the stored configurations; it used to say for ever that it was needed.
A finished handover does not expire. Wiping later is no less safe than wiping at once, and a replica that has left cannot learn of later voters to ask.

**Cost.** One request a second to each voter during a handover.

**Test.** `HandoverTest`: `voterThatWasAdmittedAgainHandsOverAgain`, `confirmationsAtDifferentTimesAreNoHandover` and `replicaOfARetiredRegionRepeatsItsHandoverAfterARestart`; the `handover` scenario.
