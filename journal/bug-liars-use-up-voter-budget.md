# Liars can use up a correct voter's budget at the leader (open)

**Found by** a model-run [review of the protocol code](review.md). It was not reproduced.

**Symptom.** Several liars send valid commands to one voter only. The leader drops that voter's control messages, and the voter suspects it. One suspicion changes no leader.

**Cause.** A voter forwards overdue commands, and the leader charges their signatures to the forwarder: 500 a second, with a burst of 2,000.

**Fix.** Not tried: charge nothing for a command that is then certified.

**Tests.** None.
