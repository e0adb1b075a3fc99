# A region on a thin link did not recover from an outage of 3 s

**Found by** seed 16 of `ThinLinkTest`, [with datagrams](../exchange-streams.md#with-tunnels).

**Symptom.** The region had caught up after 13 s. It then fell behind again, and had no receipts for the rest of the run.

**Cause.** A trace of each link's batches, fetches and subscriptions showed two steps.

1. The relay of another chain found it slightly late, and took a backup at the coordinator. That put two chains on a link that carries one and a half. Only the relay of the coordinator's chain knew that this link was thin.
2. The full link lost packets. The relay fetched 64 batches for each gap that the transport was already repairing, and then restarted the stream, which repeated all that was in flight. Those copies kept the link full after the backup had ended.

**Fix.** No backup starts at the coordinator while its relay reports a link without spare capacity. While batches above a gap still arrive on a full link, a fetch waits 3 s.

**Cost.** On a full link, a sender that omits one batch delays the chain by 3 s, against about 1 s. For two minutes after the coordinator's link was full, a slightly late chain stays slightly late.

**Test.** `ThinLinkTest` always runs seed 16. All 50 seeds passed on both transports. Four of the 100 runs needed 16 to 19 of the 20 allowed periods.
