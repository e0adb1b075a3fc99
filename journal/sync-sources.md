# Judging the sources of a state transfer

## The problem

A source was rated by its response time alone, and other regions were asked only while every local peer was excluded. One voter that answered each request with one
valid entry after 0.9 s stayed the only source of a returning region, at 4.3 entries/s. The earlier tests had sources that were silent or wrong, never valid and useless.

## Decision

Each source has a rate: useful bytes over the time waited, failures included. Farther sources are measured while no nearer one reaches 8 MB/s per request, and used if they are
three times as fast. Treating a short response as invalid was rejected: a correct peer with a gap sends one, and a liar can send full responses late.

| only local source, 0.9 s per response | requests that it gets if any rate suffices | at most, with the rule |
| --- | --- | --- |
| 8 proofs, one per response | 8 | 2 |
| 7 snapshot chunks | 7 | 4 |

## What the campaign of outages then found

| symptom | cause | fix |
| --- | --- | --- |
| A region never returned after another was destroyed. | It had seen the destroyed region's newer snapshot certified, and never accepted an older one. | A download without progress discards the offers. |
| 7 missing entries took over 90 s. | A blocked backfill had doubled every timeout to 32 s, and each destroyed voter held the range in turn. | A timeout grows only when a response arrives late. |
| The same, after that fix. | Paused peers answered late, and were then destroyed. | A long timeout expires, and near and far sources alternate. |
| A region was never heard again after a partition during the replacement of all its voters. | Leaving voters relay nothing, and a stalled chain skips the leader, which left no sender. | With fewer than f + 2 relays, every voter is one. |
