# Verification on all voters

**Problem.** The leader and f fixed voters verified every bank signature, and 2f verified none. A region stopped at the speed of its slowest checker, with its median machine two-thirds idle.
Votes waited for those queues, so an overload looked like a faulty leader. [The earlier journal](bank-signature-checks.md) has that design, and ef6c1f36 is its last commit.

**Decision.** Signatures are attested per bundle before the proposal, and every voter looks up the IDs itself. [The manual](../docs/exchange.md#requests) has the rules.

## Options

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Who sees an attestation? | It is signed, and goes to the leader and the receiver. The leader passes it on. | Unsigned to all voters, as in 0.3.0: one liar that attests to the leader alone makes every voter verify. |
| What does it cover? | All finished bundles that are not certified, so the leader needs each verifier's newest only. | One bundle: 39 bundles a round would cost each of 13 voters 195 signatures. |
| When is its signature verified? | When a proof is built. The link has authenticated it already. | On arrival: up to 3,000 a second at the leader, or 15% of its ordering thread by calculation. |
| Does the receiver verify? | Always, before it sends. It is one of the f + 1. | Sending unchecked needs two budgets per peer and a mirror of them, and answers a retry only after 120 ms. |
| Who looks up IDs? | Every voter, when the bundle arrives. | f + 1 checkers per proposal: a further message delay, and a vote waits for the slowest of them. |
| What about a bundle of three requests? | It goes to the leader, which bundles it with others. | To all 13 voters: 468 messages a round, which cost about as much as the 550 signatures of the peak. |

Only the chosen column was built; the others are calculations.

**The price of small bundles.** A forwarded request is verified f + 2 times: by its receiver, the leader and f others. The leader's share is bounded by n signatures per bundle and follower, or about 23,000 a second at 13 voters. Above that rate it verifies only its own clients' requests.

**What was meant to go, and stayed.**

- The leader's byte windows and `ReadBudget`, with their copies at followers. They bound wide-area queues and remote reads, which a lying receiver's admission does not. While a correct leader may delay an attested request, a follower must know that.
- The request cache of [compact proposals](compact-proposals.md). It lies below the test kit's liars, which edit whole proposals, and the bundle store lies above them.

The ordering module therefore grew by about 850 lines, although the change deleted 1,800.

## What liars can do

| lie | answer | cost |
| --- | --- | --- |
| A verifier is silent, or denies valid requests. | f more are named, and the receiver avoids it. | one timeout per receiver in 10 s |
| It attests to the receiver only. | The receiver sends the leader each proof itself. | one overdue bundle per receiver in 5 s |
| It signs badly. | The leader notices before it proposes, and ignores that voter for the epoch. | the same |
| It withdraws a verdict, so that the leader seems to censor. | An attestation never replaces one that attests more, or one from a proof. | none |
| A receiver withholds its bundle from voters, or from the leader. | They fetch it from whoever names it in a proof. | one round trip |
| A leader sends no proof. | Each voter verifies the batch, which makes that leader slow. | its view |

## What failed

The first version called a request overdue after 150 ms. `CpuShortageTest` gives each task 4 ms, and there every request took longer. Each was then sent again in a bundle, with a proof, to a cluster that was slow for lack of CPU.
These are 12 seeds of one minute each, simulated:

| | seeds with refusals | overdue bundles | fetches | failed calls |
| --- | --- | --- | --- | --- |
| fixed checkers | 0 | | | 12 to 27 |
| overdue after three times the mean wait, at most 500 ms | 7 | 355 to 538 | 363 to 796 | 86 to 810 |
| overdue only if three batches left it out, or none is in progress | 3 | 57 to 144 | 37 to 499 | 12 to 575 |
| and an unattested bundle is kept for 5 s instead of 1 s | 0 | 54 to 83 | 8 to 29 | 12 to 100 |

We had guessed that the fetches came from proofs that arrived after their batch. A count showed that the voter had held every one of those bundles, and had dropped 86% unattested.
The mean wait was also wrong in principle: a leader that is always slow raises it, and is then never late.

## Measurements

`kestrel bench` ran one region of 13 voters on a virtual machine with 32 AMD EPYC cores and tmpfs. `taskset` gave each voter two cores, and the 104 banks six. Both versions had `verification_threads = 2`.
Each transfer had its own signature, and each rate lasted 5 s. The versions alternated three times: 1fbe3bf9, and this change on top of it before admission by shares. Cells are the range over all seconds but each step's first. No run had a violation.

| offered per second | before: saved; p50; p99 in ms | after |
| --- | --- | --- |
| 1,000 | all; 34 to 36; 47 to 50 | all; 23 to 25; 39 to 43 |
| 10,000 | all; 39 to 40; 54 to 62 | all; 34 to 37; 52 to 62 |
| 20,000 | all; 51 to 128; 77 to 482 | all; 41 to 54; 64 to 86 |
| 35,000 | 20,000 to 28,500; refusals | all; 73 to 98; 113 to 146 |
| 50,000 | 24,000 to 29,700; refusals | 44,000 to 51,000, none refused; 205 to 387; 510 to 1,010 |

| mean over the run | before: median voter; busiest | after |
| --- | --- | --- |
| verification threads, cores | 0.02; 0.90 | 0.57; 0.66 |
| ordering thread, cores | 0.15; 0.30 | 0.27; 0.37 |
| from a proposal to the prepare vote, ms | 10 | 1.6 |
| agreement, ms | 16 | 8 |

**The limit.** A check costs 64 µs here, with its look-up and hand-off; Ed25519 alone takes 28 to 37. Each voter verifies 5/13 of the requests, so two cores could verify 81,000 a second if they did nothing else. The other threads take about 20 µs per transfer at the mean rate, which leaves about 45,000.
Four cores would carry about 90,000, by extrapolation. For 200,000 in one region of 13, the signatures alone need 4.9 cores per voter. That takes a cheaper signature check, such as a batch verification, which the provider lacks.

**Slow verifiers.** The same set-up carried 15,000 a second. After 4 s, two busy loops on each of their cores slowed voters 2 and 3 for 8 s. ef6c1f36 and 40de3b98 alternated three times. Cells are the range of the seconds' p99, in ms.

| | before | after |
| --- | --- | --- |
| without the loops | 59 to 63; 59 to 63; 525 to 1,473 on a contended host | 53 to 62; 57 to 68; 59 to 67 |
| with them | from 641, with refusals; 908 to 5,384; from 6,464, with refusals | 61 to 84; 70 to 98; 113 to 306 |

**The peak on shared cores got worse.** The same commits ran `peak.toml` without its events for 15 s, with 38 replicas and the banks on the 32 cores.

| | before | after |
| --- | --- | --- |
| worst region's p99, ms | 430 on a contended host, 399, 392 | 418, 446, 433 |
| worst region's p50, ms | 369, 347, 348 | 360, 365, 364 |
| Frankfurt's p50, ms | 294, 277, 272 | 263, 270, 269 |
| machine busy, % | 74, 71, 70 | 74, 75, 76 |
| median ordering thread, cores | 0.18, 0.18, 0.19 | 0.22, 0.22, 0.22 |

Most bundles are small at that rate. Every voter now handles the leader's bundles, their look-ups and a proof, and each request has one more check. That probably stretches the batch interval. A forwarded request also waits for the leader's next bundle before it can be proposed.
We did not separate the two causes. The next thing to try is a proposal that takes the leader's unbundled requests along, up to the number that each voter can verify in the time of a hand-off.

**A wrong guess.** `SeparateClientsOverloadTest` saved 1,737 payments where it needs 1,800, and we blamed the leader's queue of forwarded requests. A limit of 6n uncertified ones per follower gave exactly the same count, and was not kept.
