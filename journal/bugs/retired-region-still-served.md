# A retired region's replicas kept reading the ledger

**Found by** an independent, model-run test of membership changes.

**How it showed.** 90 s after the retirement, one of them started on an empty disk, and received the whole ledger with new transfers.

**Cause.** `PeerDirectory` lists the voters of every followed chain, and was rebuilt only after a command or a change of epoch. Pruning the retired chain is neither. A configuration of that region that a snapshot search had discovered was never dropped at all.

**Fix.** The directory is also rebuilt when the number of chains changes, and drops discovered configurations of retired regions. Until their chain is pruned, the retired voters are still served, so that they execute their retirement.

**Cost.** None.

**Test.** `RetiredPeerTest`.
