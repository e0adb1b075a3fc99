# Who checks a bank's signature

**Problem.** A signature check took 60 to 85 µs on the loaded 32-core machine, not the 45 µs of an idle core. If every voter checks,
40,000 transfers/s at 2.9 per signature need about 136,000 checks a second on the default topology: 8 to 11 cores.

**Options.** The counts are checks per request in clusters of 13, 10, 7 and 4.

| option | checks | cost |
| --- | --- | --- |
| every voter | 13, 10, 7, 4 | none |
| a window of 2f + 1 voters per request, so that every quorum has a correct checker | 9, 7, 5, 3, and the leader | no message; not built |
| f + 1 voters attest | 6, 5, 4, 3, and the replica that received the request | one local message delay per batch |

**Choice.** Attestation. At first the leader and the f + 1 voters after it checked. That is one more than safety needs, so the slowest did not
delay the batch. The attestation is an unsigned message on the authenticated link, since nobody needs to pass it on. A voter with
too few after 60 ms checks for itself. Batches with under about five requests skip it, because the messages would cost more.

Measured on 38 replicas at 40,000 transfers/s: the verification threads use 4.4 cores with attestation.

**Timed against `every_voter_checks = true`.** `kestrel bench` on `4193679` with one cluster and no wide-area delay, for 30 s after a warm-up of 25 s. Each cluster size had one virtual machine with 8 cores of an AMD EPYC and a
virtual disk, and the variants ran in rotation. The 13 voters nearly fill theirs. CPU time is the replicas', start-up included, and was kept only for the third run. No run had a violation.

| voters, transfers/s, per signature | option | p50, ms | p99, ms | CPU, s |
| --- | --- | --- | --- | --- |
| 4, 2,000, 1.3 | attestation | 18, 18, 18 | 26, 27, 28 | 110 |
| | every voter | 17, 18, 19 | 26, 27, 29 | 127 |
| 7, 10,000, 1.8 | attestation | 22, 25, 23 | 39, 45, 39 | 249 |
| | every voter | 26, 27, 27 | 55, 69, 55 | 301 |
| 13, 6,000, 1.7 | attestation | 30, 35, 34 | 73, 166, 94 | 377 |
| | every voter | 42, 37, 44 | 146, 128, 127 | 420 |

Checking everywhere costs 11 to 21% more CPU, and 2 to 12 ms at the median from 7 voters on. The message delay that it saves is invisible over loopback; slower links inside a region were not timed.

**Why it is safe.** The rule was that a quorum holds a correct voter that checked the signatures and the duplicate marks itself. Both are
functions of the batch and of the chain before it, which the header's hash fixes. A correct voter prepares only if it checked them, or if
f + 1 voters of the epoch said that they had. One of those is correct. A correct leader proposes only requests that it checked against
a complete index, and a correct voter attests only if it skipped no look-up. So a voter with a gap in its index, which used to abstain,
may now vote on attestations. The simulator's liars send false attestations, and a mutation that accepts f of them is caught.

## The replica that receives a request

It made a seventh check in Frankfurt, and a fourth in Lagos, only to protect the leader and to answer a bad request. It also put two thread
hand-offs before every transfer's batch. It now forwards a small request unchecked, and checks it if it ever needs the result.

The first design limited the unchecked requests of each bank, so that the leader would never charge a correct replica too much. Any such
limit depends on how late a forgery is noticed. Two budgets at the leader need none: a lying bank can exhaust only that of unchecked bundles,
and its replica then checks first again.

With 38 replicas at 40,000 transfers/s the checks fell from 91,000 a second, by arithmetic, to a counted 77,000. The cost is that a retry of a
recorded transfer, or a bad signature, is answered after 120 to 170 ms instead of at once.

## The spare checker

The leader and f others are all that safety needs. The next voter is now a spare: it waits a quarter of the others' timeout, then checks and attests. A cluster of 4 keeps two
checkers, who with the leader are a quorum that waits for no message. A large one keeps a fifth more than f.

Clusters of 7 and 4 shared 8 cores at 11,000 transfers/s, 2.2 per signature, in alternating runs on two machines:

| | verification threads, cores | worst p50, ms | worst p99, ms |
| --- | --- | --- | --- |
| f + 1 checkers | 1.19, 1.13; 1.19, 1.25 | 301, 299; 292, 297 | 380, 400; 325, 338 |
| f and a spare | 0.93, 0.94; 1.04, 1.06 | 295, 303; 293, 295 | 342, 401; 332, 354 |

That saves a sixth of the checks' CPU, and the latency is the same within the noise.

**What the first version missed.** On separate machines of unequal speed at 90,000 signatures/s, the first checker voted 10 ms after the proposal and the quorum only after 80 ms.
The spare was at work, but had no relays, so it began each batch at the proposal. It now attests to the leader too, which then relays to it for a second.

**Not built at first: spreading the checks.** The leader and f voters do all the work, while 2f do none. With each request assigned to another f + 1 voters, the busiest of 13 would do 38% as much.
A vote would then wait for every voter instead of f, and the leader would propose requests that it has not checked.

## Sharing the signatures

Both objections fall if the attestations come *before* the proposal. The sender of a bundle names f + 1 verifiers, they attest to every voter, and the leader proposes what is attested. The vote's own rule is unchanged:
shared verification only fills each voter's results sooner. [Capacity](capacity.md#results) has the runs. It was [deleted](#one-way-to-check) in 0.4.0.

| option | why not |
| --- | --- |
| The leader proposes unchecked requests, and voters divide the proposal. | One forgery would depose a correct leader, and a vote would wait for the slowest voter. |
| Each voter takes a slice of every bundle. | n attestations per bundle instead of f + 1, and a silent voter delays every bundle. |
| The bundle's hash selects the verifiers. | The machines differ by a factor of 2. Choosing the least loaded also avoids a silent voter, without a timer of its own. |

**Why it is safe.** Whether a signature is valid depends only on the request and on a key that never changes under its ID. One of f + 1 voters of the current epoch is correct, and it attests only to what it verified itself.
A lagging replica may count voters that have since been removed, so the end of an epoch returns every attested request to the queue. Two mutations and `RequestPoolTest` check the threshold, the exclusions and the epoch.
A quarter of the `faults` scenario's seeds raise the estimated cost of a check, so that their low rates share too.

**The first version made overload worse.** Seven replicas on 8 cores, offered 18,000/s, saved 14,000/s against 17,100 before, with about 5.5 checks per request instead of the intended 3. By reading, a fixed timeout made
every voter verify the late bundles, and followers discarded attested requests after 300 ms. The timeout now follows the voter's own delay, and those requests stay. That run was not repeated.
Four replicas on 8 shared cores, offered 24,000/s while their leader was killed, then saved 21,100/s against 12,800 before all this work. Each ran once, and neither had a violation.

**A vote still waited for the proposal's attestations,** although every voter held the results. Without that wait, and on other machines, Frankfurt's median validation at 90,000/s took 1.1 ms instead of 12.4.

**What liars can cost.** A verifier that attests to the sender alone keeps its share of the bundles, and every other voter verifies those after the timeout. With f such verifiers that is most bundles, so capacity falls to that
of two workers per voter.

## One way to check

In 0.3.0 a request was checked redundantly on idle cores, by attestations of its proposal, or by attestations of its bundle. Only the second remains, with the voter's own check as its fallback. It has the fewest messages,
only f + 1 voters look up the IDs, and a voter with a gap in its index needs it anyway. No voting rule changed. The two mutations of bundle attestations went with their rule.

| change | reason |
| --- | --- |
| A cluster of 4 has one checker instead of two. | A third fewer checks, for one local message delay. |
| A large request is forwarded unchecked too. | Its receiver made a further check of every transfer. |
| If a batch marks a duplicate, the receiver looks up that key alone. | With 0.1% retries, 64% of full requests have one. The certificate stands for the signature. |
| The wait for attestations grows with CPU pressure. | A checker that waits for a core would otherwise make every voter check. Not timed. |

**The price.** The leader verifies every signature again. On the reference set-up, `capacity-single.toml` held 75,000/s before sharing, and 75,000 to 90,000/s with it. It was not run again, and 150,000/s is out of reach on 4 cores.
