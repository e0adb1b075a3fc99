# A look-up of many IDs never completed on a slow link

An independent, model-run test of the clients found it: at 1 Mbit/s, the repeat of a paid batch of 2,000 rows failed after 40 s and 5 MB.

A poll dropped its calls after 1 s, and the next poll's replies queued behind the dropped ones. An application's look-up of several IDs waits while f + 1 calls are open, for up to 20 s.
One of those voters is correct, so a silent voter delays nothing. A timeout that doubles would have sent the same replies several times.

That alone was not enough: the next read's proof of freshness queued behind the surplus replies, and the run ended on a stale answer.
A run of a file needs only its first read to be current, since no later one goes backward.

Cost: if f + 1 connected voters never answer, the look-up is repeated after 20 s instead of 1 s.

Test: `ReadTest.findsTransfersWhoseRepliesTakeSeconds`.
