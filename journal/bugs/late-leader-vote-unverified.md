# A lying leader has correct voters charge each other

**Found by** a model-run [review of the protocol code](../review.md).

**Symptom.** The leader sends a prepare certificate without its own vote, and then that vote with a false signature. A voter relayed the forgery in its status. It also charged a peer for an invalid message when that peer relayed the leader's real vote.

**Cause.** A tally stored votes beyond the quorum unverified. But voters compare their copies of the leader's vote to detect equivocation, and blamed the sender if either signature failed.

**Fix.** The leader's prepare vote is always verified. Any other late vote is only returned to its own voter.

**Cost.** One signature check in a round whose certificate precedes the proposal and lacks the leader's vote.

**Tests.** `FaultyPeersTest.relaysNoForgedVoteThatTheLeaderSendsAfterTheCertificate` and `chargesNoVoterForRelayingTheLeadersRealVote`.
