# Lying leaders of other regions had a late commit paid

**Found by** an independent, model-run check of [the fix of late commits](late-commit-succeeds.md). It rejected that page's argument that no rule can close this case.

**Symptom.** The leaders of half of the regions dated their batches 4 s early. A commit that was sent after its deadline was paid. With two regions, one liar sufficed.

**Cause.** The home bounded another region's time by its headers, and voters accept a timestamp that is up to 10 s behind their clocks.

**Options.**

| option | result |
| --- | --- |
| Voters accept less backdating | On paper: a voter cannot tell an early date from a delayed proposal, so every pause or slow disk would cost a view. The window only shrinks. |
| A header has the signed readings of f + 1 voters | On paper: a new format, and f + 1 signatures in every batch, also in networks without deadlines. |
| The home trusts its own clocks unless they lead by over 10 s | A home that is 2 to 10 s fast fails timely commits, and a slow home is not protected. |
| Each replica asks the other regions' voters for their time (chosen) | No format changes, and no signatures, since each voter judges for itself over authenticated links. |

**Fix.** `RegionClocks` keeps an upper bound on each foreign voter's clock: its reading plus the time since the query. A region's time is the later of its headers' bound and the (f + 1)-th lowest of those.

- *f liars.* One of the f + 1 lowest readings is a correct voter's, so liars cannot make the bound early. With 2f + 1 readings they cannot make it late. With fewer, it is at most 15 s after the headers' bound.
- *Delays* only raise a bound. An earlier, tighter one is kept unless a new reading contradicts it, so an outage inflates nothing.
- *Skew.* A voter reports the later of its own clock and its region's median. Most then report the same time, so the home's leader and voters agree whichever readings they have.
- *A restart or a new epoch.* Readings are not stored, and only those of the current voters count. Without f + 1, the region's time is 15 s after its headers' bound, which is more than voters let a leader lie.
- *Replicas of 0.4.0* get no query, because queries need rules version 5.

**Cost.** Once a replica has seen a deadline, it keeps a connection to every foreign voter, with a query and an answer every 5 s. A network's first request with a deadline within 15 s waits for a handshake and a round trip.
If a region has been down since before that, and another's clocks are fast, requests in the last 15 s before a deadline wait and fail. So do they at a home whose voters reach f + 1 voters of too few regions for a minute.

**The first version crashed** a learner that was cut off from its voters, at any query: it took the median of no clocks. An independent, model-run reading found that.

**What remains.** A liar still delays the expiry of a reservation by up to 12 s. The bound of 15 s assumes that a quorum of the liar's region has agreeing clocks, and has compared them since its last outage.

**Tests.** `LateRequestTest`: eight cases under lying leaders fail without the readings. Others require that timely commits succeed under the same liars, and that skewed clocks cost no view.
