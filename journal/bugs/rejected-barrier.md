# A voter rejected a correct leader's barrier

**Found by** a model-run benchmark at peak load, [once](../tail-at-peak.md).

**Symptom.** One voter logged that a barrier left out a cut that it may have voted for, and suspected the leader.

**Cause.** The run's logs are gone, so this is the sequence that reproduces the message without a fault. A voter gets the proposal before a barrier late, as it does when it lacks a request of a compact proposal.
It buffers the barrier and its certificate. The leader, which is past the barrier, requests votes for a later cut, and the voter casts one under the previous barrier.
The late proposal arrives, and the voter validates the buffered barrier against that vote.

Safety was not at stake: the barrier was already certified, so no quorum could join the late vote. With f + 1 such voters, the suspicions would have cost a view.

**Fix.** A voter ignores a request for votes while it lacks a batch that the leader has certified. Naming the barrier in the request would be exact, but would change a message.

**Cost.** None: the other voters' votes, or the headers, accept the cut.

**Test.** `AcceptanceVoteTest.followerThatIsOneBatchBehindRejectsNoBarrier`.
