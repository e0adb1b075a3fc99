# Proposals by digest

**Problem.** A leader sent each request twice to each checker: in a relay, and in the proposal. With [every voter checking](idle-cores.md), Frankfurt's leader sent about 60 MB/s at peak.
Its agreement counts three times in a remote transfer's latency: once itself, and in two waits for a cut.

**Design.** The replica that receives requests sends them to every voter, and a proposal names them by 8 bytes of their signatures. Narwhal certifies the availability of each bundle
before it is proposed. We do not: that costs two more message delays, and a voter here votes only on a payload that it holds. A voter that lacks a request for 10 ms asks the leader
for the whole proposal. So a lying receiver costs a delay, and the voting rules, the certificates and the log are unchanged. The compaction is a layer below the replica, which also keeps
the test kit's liars at work on whole proposals.

**Measured** as in [idle cores](idle-cores.md), in one run with 0.1% loss. Cells are p50 / p99 in ms. The p99 of Singapore varies most, because of single slow seconds.

| variant | Sydney | Singapore | Frankfurt's agreement |
| --- | --- | --- | --- |
| the leader relays, and proposes whole batches | 320 / 354 | 332 / 370 | 12.9 / 22.9 |
| it relays, and proposes digests | 318 / 352 | 328 / 368 | 12.2 / 20.4 |
| the receiver spreads bundles of 1 KiB or more, every 1.25 ms | 314 / 346 | 324 / 444 | 11.8 / 19.1 |
| it spreads every bundle | 314 / 348 | 324 / 410 | 11.3 / 18.9 |
| the same, every 3.5 ms | 310 / 336 | 322 / 350 | 10.9 / 18.4 |
| **the same, and above 7 voters commit votes go to the leader alone** | 310 / 330 | 320 / 352 | 11.3 / 16.6 |

We expected the longer bundling to add its mean wait of 1 ms. It gained instead, since each message saved is a wake-up saved on twelve machines. Before digests, sending commit votes to the
leader alone had lost 3 ms.

A bundle under 384 bytes, which is one or two small requests, still goes through the leader. That limit was not measured. It keeps thousands of quiet banks, spread over all voters, from costing n messages per request.

**A spread request is no evidence of censorship.** The leader may have refused it for its quota, so a voter that holds it only to check it ahead never counts its omission.
