# Peers that did not read their answers filled a replica's heap

**Found by** an independent, model-run test of the replica's input checks.

**How it showed.** 32 connections with new identity keys repeated `GetProofs` and read nothing. The send queues reached 528 MB, and the replica hung in garbage collection.

**Cause.** Each link had a queue of 20 MiB, member or not, and nothing bounded the sum.

**Fix.** A peer that is not a member gets 1.25 MiB. Lying members could do the same, so each tick also disconnects the peers with the longest queues while a traffic class retains over 60 MiB. A broadcast's array counts once there; otherwise a leader's one large batch to 12 followers would reach the limit. Fragments of incomplete datagram messages had a limit per peer only, and have a total too.

**Cost.** Beyond that total, a correct but slow peer has to reconnect and fetch what it missed.

**Test.** `NettyNetworkTest.queuesLittleForAnUnknownPeerThatDoesNotRead` and `disconnectsAPeerWhenAllQueuesTogetherExceedTheirLimit`; `DatagramReceiverTest`.
