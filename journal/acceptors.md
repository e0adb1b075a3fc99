# Acceptors: rules, argument, models and measurements

While every region accepted cuts, a replica of 25 regions of 40 voters verified over 400 signatures per round. The remedy is to let a few regions, the
*acceptors*, decide the order. The rules, the argument and the models were written before the code, as its specification. It extends [the protocol](../docs/protocol.md) and
[the durability argument](../docs/durability.md), and uses their terms. The argument is model-written, and the searches are model-run.

A(e) is the set of acceptors of network epoch e: a non-empty subset of its regions, by default all of them. A *majority of e* is ⌊|A(e)| / 2⌋ + 1 members of A(e).
L(e) is the last cut of e. A region *holds* a cut if f + 1 of its replicas have it in a synced log or in flushed entries, or if its archive has it.

## Rules

### Ordering

- **O1.** A header has the role that its region has in the header's own `networkEpoch`. A cut is counted against the acceptors of the cut's network epoch, L(e) too.
- **O2.** The coordinator of term t is acceptor t mod |A(e)|, in the topology's preference order.
- **O3.** The merge rule reads only the headers of A(e) in e: for `term`, `requestedTerm`, the majority at a term, `parentCut` and `acceptedCut`. The commit rule counts
  only their headers and votes. No count starts at 1 for the own region unless that is an acceptor.
- **O4.** A non-acceptor's header has no imports, no import hashes and no complaints. Its merge fields are `(e, 0, 0, L(e − 1), GENESIS)`, with `GENESIS` for L(−1).
  Its voters check exactly that, and cast no acceptance votes. They enter e once they have executed L(e − 1), as an acceptor's do.
- **O5.** An acceptor's header has an import for every other region, and follows the import rule as today. Its voters lock or vote only once all covered batches are on disk or executed:
  those of non-acceptors too, with payloads, and with the certificate of each batch that ends an epoch. An attestation of a header's hash replaces none of that.
  For progress, an acceptor also imports any chain that no cut has covered for a heartbeat. A non-acceptor cannot complain, so only that replaces a coordinator that omits it.
- **O6.** Every region logs, executes, flushes, takes snapshots and issues receipts as today. Before it installs a snapshot, it executes and flushes the cuts that it holds, whatever its role is by then.
- **O7.** The first header of a network epoch takes nothing from its parent's merge fields. After a promotion, the parent's imports count as 0.
  A cut of e + 1 can therefore cover less than L(e). Execution continues each chain from its **executed height**, never from the parent cut's imports.
- **O8.** In either role, a voter prepares a batch with requests only if its executed day is at or after the batch's day. For differing clocks, it is enough that an own batch of that day,
  at most 10 s older than this one, had executed 2 s earlier. A network without a recorded day is exempt. A voter that is behind waits. This replaces `importsCurrentDay`.

### Changing the acceptors

- **C1.** The set changes only with the network epoch: the cut that executes the change is L(e), and later cuts of e are void. Three operations change it.
  `set_acceptors` names the current network epoch and the whole new set. `retire_region` removes its region. `add_region` states the role that its region has from its activation.
  One command may combine the first two, which replaces a lost acceptor in one step.
- **C2.** Execution fails a command after which no acceptor would remain, or that names a region that is not active, another network epoch, or the current set.
  A pending region does not count as remaining. One function derives a command's resulting set from all its operations, for C2 to C4.
- **C3.** A voter prepares a command with `set_acceptors` or `retire_region` only if every earlier command of the network has executed, and a majority of the resulting acceptors is live.
  The command names one sequence number. An activation that races it adds one live region, which leaves a live majority.
- **C4.** For `set_acceptors`, each voter also takes its ledger size when it first sees the command. It prepares it once every promoted region, and a majority of the resulting set,
  have *confirmed* that size. A region confirms a size if f + 1 of its current voters state at the same time that all entries and configuration proofs below it are flushed or archived, without a gap.
  That is today's `ConfirmStored`. A retirement keeps its weaker check, since the lost region may have had the only copy. An added region is complete at its activation already.
  The poll takes a flush and round trips between regions, so all voters get the command before it is proposed, and their wait does not count against the leader.

### The bound on losses

- **D1.** A set of destroyed regions is *within the bound of e* if a majority of e is outside it. With 2k + 1 acceptors, that is any k of them and all other regions. With 2k, it is k − 1.
  The set is cumulative. It includes a retired region whose disks were gone before their release (D5), and no released one.
- **D2.** Network epoch e is *renewed* once a majority of e has confirmed the ledger size after L(e − 1). The genesis is renewed.
  After a promotion or demotion, a voter confirms only what it has [read back since](bugs/promotion-skips-read-back.md).
- **D3.** The losses must be within the bound of **every** network epoch from the newest renewed one to the newest one. An operator cannot see when a change commits, so the new bound applies from its submission,
  unless it then fails, expires or is cancelled. That includes the whole time for which an added acceptor is pending.
- **D4.** The command reports success only after the renewal. So does `status --wait`. A demoted region keeps its data like any other.
- **D5.** A retired region's disks are *released* once a majority of **one** later network epoch has confirmed the ledger size after the retirement.

## The argument

It assumes what the protocol does, in every region: at most f faulty voters per configuration, `fsync`, and the cryptography. A non-acceptor with more than f liars can certify two
batches of one height, or forge receipts. It assumes nothing about delays or clocks.

**One order.** Within e, O1 to O3 make the acceptors' headers a run of today's protocol among A(e): no field of theirs depends on a non-acceptor's merge fields.
The four steps of [the proof](../docs/protocol.md#why-two-replicas-cannot-disagree) hold with majorities of e, and so does their extension to votes.
A cut's parent comes from an acceptor's header, which imports that parent. By O5 the cut therefore covers all that its parent covers, unless that is L(e − 1), for which O7 applies. A non-acceptor's chain is only data that cuts cover.

The committed cuts of e form a line, so exactly one is the first to execute a change. That cut determines A(e + 1), whichever competing changes other terms proposed.
No header of e + 1 is certified before a correct voter has executed L(e), and every cut of e + 1 descends from it by O7. Old acceptors may go on committing cuts in e, but those are void everywhere.
No step needs A(e) and A(e + 1) to intersect.

**Receipts and reads.** A correct replica executes only committed cuts, in any region, so f + 1 signatures of a non-acceptor prove as much as an acceptor's. A current read waits for
the execution of an own batch that was made after the read began. The cut that covers it did not exist then, so it follows every cut that had a receipt. That uses no imports.

**No executed cut is lost.** Let C be a cut of network epoch c, and r the newest renewed network epoch.

1. At C's first execution, a majority of c holds it, by O3 and O5. The region that executes it may be none of them.
2. No region stops holding a cut. The steps that drop data are those of [today's table](../docs/durability.md#why-saved-data-survives), and O6 makes them independent of the role.
3. If c ≥ r, the bound of c applies by D3. A majority of c survives, and intersects the holders.
4. If c < r, a majority of r has confirmed a size that includes C, by D2. The bound of r applies, so one of them survives.
5. If a holder was released, a majority of a later network epoch n has confirmed a size that includes C, by D5. If n ≥ r, the bound of n applies, and otherwise step 4 does.
   A holder in that majority which is released too leads to a later n.

**The survivors continue.** Take a network epoch e from r on. If a surviving region has entered e + 1, its voters' locks were synced after their log or snapshot proved L(e), so the others can fetch that proof or install the snapshot.
The same holds if a region retired at L(e) was released, since a survivor has then flushed L(e), or if a retired survivor has executed it.
Otherwise the surviving majority of e is still in e. Its next term commits a descendant of every committed cut, L(e) included. The proof of each held cut's commit then reaches its holder as today.
A majority of the newest network epoch survives, so commits resume.

**What C4 adds.** These steps do not use it. It limits the damage if operators break D3, as by switching off the old acceptors at once: all cuts up to the confirmed size are
already held by a majority of the new set. Only those between that size and L(e) are exposed. It also keeps the time until the renewal short.

## Holes in the first design, and their repairs

The first design said: a region becomes an acceptor once it holds the whole history, and the bound renews once a majority of the new acceptors has flushed the last cut.
Cuts are numbered from 1 below. The traces of 1 to 5 are Spin's shortest ones.

| | hole | counterexample | repair |
| --- | --- | --- | --- |
| 1 | Flushing the last cut does not imply holding the earlier ones. | {0, 1, 2} → {1}. Regions 0 and 2 accept cut 1. Region 1 skips it by a snapshot, and flushes cut 2, the last. The bound renews, and allows losing 0 and 2. A promoted region can open such a gap after its check too. | D2 confirms a size without gaps. |
| 2 | A demotion promotes nobody, so it checks no history. | The same change, but region 1 lacks cut 1 before the command. Until its backfill ends, old history depends on the demoted regions. | C4 also asks a majority of the resulting set. |
| 3 | The old bound alone does not hold until the renewal. | {0, 1, 2} → {0}. Region 0 alone commits cut 2. The old bound allows losing it. | D3: both bounds apply. |
| 4 | A second change can precede the renewal. It cannot be refused, since a retirement may be the response to a loss. | {0} → {0, 1, 2} → {1, 2}. Only region 0 holds cut 1, and neither later bound protects it. | D3 accumulates, and D2 names the size for each network epoch. |
| 5 | Two commands can each pass the check of liveness. | {0, 1, 2, 3} with 0 down. Retiring 1 passes, and so does retiring 2. Together they leave {0, 3}. | C3 extends the retirement's sequence rule to `set_acceptors`. |

These came from reading the code, and no model has them:

| | hole | repair |
| --- | --- | --- |
| 6 | `retire_region` keeps the topology non-empty through its successor, which may be a non-acceptor. | C2. |
| 7 | A non-acceptor's voters may hold acceptors' headers of the new day that the coordinator lacks. Without imports, a cut of the old day can then order a transfer dated on the new one. | O8. Every cut that can order the batch follows the executed one, and the day never decreases, whoever the acceptors are. |
| 8 | The retirement's check takes a newly accepted cut as the sign of life. A region that is to be promoted accepts none. | For a non-acceptor, use C4's confirmation and `isLive`. |
| 9 | `TermHistory` drops terms by the lowest `acceptedCut` of all chains, and O4 freezes that. With acceptors alone, it could drop a term that a demoted holder still needs to execute its cuts. | Take the lowest over the acceptors, and over every chain whose last executed header is of an earlier network epoch. |
| 10 | A removed voter's disk is released if any other region stores the prefix in full. That may be a non-acceptor, of which all may be lost. | Only an acceptor is such a witness. |
| 11 | Routes and timers read the current term from the own chain's tip, which O4 fixes at 0. | In a non-acceptor, read the tip of the acceptor with the latest accepted cut. |
| 12 | A retired replica's ledger ends, so it misses later changes of roles. `RemainingClusters` only subtracts retired regions, which can leave a set that is no network epoch's acceptors, or an empty one. | It learns a later network epoch's whole set from f + 1 voters of a remaining region, and counts a majority of that set (D5). |
| 13 | `SnapshotSchedule` detects a region's return by a change of its imports. A non-acceptor has none, so it would get no snapshot and execute all that it missed. | Any executed batch of a non-acceptor counts as its progress. Its heartbeat must stay well below the 2 s that this and `Chain.isReturning` take for an absence. |
| 14 | The network time, the day and all expiries follow the acceptors' clocks alone, and never decrease. With one acceptor, one wrong clock moves them for good. A change can also make a fast minority the majority. | None in the protocol. The manual's "three or more regions" becomes "three or more acceptors", and the command shows each resulting acceptor's clock lead. |

## The models

`merge.pml` takes the sets as parameters. Any cut may order `NEXT_ACCEPTORS` or `RACING_ACCEPTORS`, so a change races a retirement through changes of term, and old acceptors may stay in the old network epoch for ever.
With `NON_ACCEPTOR_FIELDS=1`, non-acceptors' headers name any term and any cut, so safety does not depend on O4's constants. Without it they append nothing, which is what the constants amount to.

`durability.pml` starts from one line of cuts, and lets a command name every non-empty set. It has no step that destroys a region: in each state it asserts, for each cut, that D3 forbids losing all its holders.
That covers every allowed loss at every moment, and saves the factor of their subsets.

| rule | mutations that are caught |
| --- | --- |
| O1 | `HALF_IS_MAJORITY`, `OLD_ACCEPTORS_COMMIT`, `OLD_MAJORITY_SIZE`, `DEMOTED_REGION_COMMITS`, `NEXT_ACCEPTORS_COMMIT_CHANGE` |
| O2 | `NON_ACCEPTOR_COORDINATES` |
| O3 | `NON_ACCEPTOR_COMMITS`, `NON_ACCEPTOR_COUNTS_ITSELF`, `NON_ACCEPTOR_JOINS_TERM`, `NON_ACCEPTOR_VOTES`, `PARENT_FROM_NON_ACCEPTOR`, `NON_ACCEPTOR_COUNTED` |
| O5, O6, O7 | `ACCEPTED_WITHOUT_BATCHES`, `DEMOTED_REGION_DROPS_CUTS`, `PROMOTED_REGION_KEEPS_CUT` |
| C1 | `CHANGE_WITHOUT_LAST_CUT`, `LOSING_CHANGE_APPLIED`, and the four earlier mutations of the network epoch |
| C3 | `LIVE_MAJORITY_OF_OLD_ACCEPTORS`, `PENDING_CHANGE_IGNORED` (hole 5) |
| C4 | `PROMOTED_WITHOUT_HISTORY`, `ONLY_PROMOTED_REGIONS_POLLED` (hole 2) |
| D2 | `RENEWED_AT_CHANGE`, `RENEWED_AT_ACTIVATION`, `RENEWED_AT_FIRST_COMMIT`, `RENEWED_BEFORE_FLUSH`, `RENEWED_BY_LAST_CUT_ALONE` (hole 1), `RENEWED_BY_ALL_REGIONS`, `RENEWED_BY_OLD_ACCEPTORS`, `RENEWED_FOR_EARLIER_CHANGE` |
| D3 | `NEW_BOUND_WAITS_FOR_RENEWAL` (hole 3), `CHANGE_ENDS_EARLIER_BOUND` (hole 4) |
| D5 | `RELEASED_BY_ALL_REGIONS`, `RELEASED_BY_ONE_ACCEPTOR`, `RELEASED_BY_OLD_ACCEPTORS`, `RELEASED_BEFORE_LAST_CUT` |

The mutations of ordering end in two executed cuts that are not on one line, or in a cut that descends from a void one. The typical trace: acceptor 0 proposes cut 1, which counts as committed with a non-acceptor's help.
Acceptors 1 and 2 then start term 1 without it. `PARENT_FROM_NON_ACCEPTOR` is the exception: it forks nothing, but yields a cut that does not import its parent.

Eleven runs with `GOAL` must each reach a state, so that no search passes for lack of behaviour. Among them are a commit after a change of term in both network epochs, a retirement that wins against a proposed change,
a void cut that commits after the new acceptors' first, the renewal of a disjoint set, and a cut that the new bound alone would lose.

### Mutations that first survived

| mutation | why |
| --- | --- |
| `DEMOTED_REGION_COMMITS` with two new acceptors | A term needs both, so it intersects every false majority. It takes three. |
| `CHANGE_ENDS_EARLIER_BOUND` from three acceptors of three regions | No trace exists at that size. A second `set_acceptors` is harmless at any size, since C4's poll renews as much as it needs. It takes a promotion and then a retirement. |
| `PENDING_CHANGE_IGNORED` with one of three acceptors down | No live acceptor can be retired even alone. It takes four. |
| `NON_ACCEPTOR_COORDINATES`, `NEXT_ACCEPTORS_COMMIT_CHANGE` | Both were incomplete: nobody imported that coordinator, and the majority kept the old size. |

The unmutated models had no counterexample, since holes 1 to 5 were repaired on paper first and then confirmed as mutations.

### Sizes

Before the review, the 53 new runs of `models/checks.txt` take 139 CPU-seconds, and at most 189 MB each. All of `bin/check-models` took 535 CPU-seconds, or 5 minutes on two cores of a busy machine.
The earlier runs of `merge.pml` keep their state counts, plus the new initial state. The one with a change of network epoch grew from 255,604 to 255,833.

These ran once. Those that finished found no error; the timeout was 8 minutes.

| arguments of `bin/check-models` | states | CPU-seconds |
| --- | --- | --- |
| `merge TERM_COUNT=2 CUTS_PER_TERM=2 EPOCH_CHANGE=1 ACCEPTORS=R0+R1 NEXT_ACCEPTORS=R2+R3 RACING_ACCEPTORS=R1` | 56,893 | 6 |
| `merge TERM_COUNT=2 CUTS_PER_TERM=1 EPOCH_CHANGE=1 REGION_COUNT=5 NEXT_ACCEPTORS=R0+R1+R2+R3+R4 NEXT_TERM_COUNT=1 RACING_ACCEPTORS=R1+R2` | 94,641 | 14 |
| `merge TERM_COUNT=2 CUTS_PER_TERM=1 EPOCH_CHANGE=1 REGION_COUNT=5 ACCEPTORS=R0+R1+R2+R3+R4 NEXT_ACCEPTORS=R2+R3+R4 RACING_ACCEPTORS=R1+R2+R3+R4 NEXT_TERM_COUNT=1` | 1,253,761 | 157 |
| `merge TERM_COUNT=2 CUTS_PER_TERM=1 REGION_COUNT=6 ACCEPTORS=R0+R1+R2+R3+R4 NON_ACCEPTOR_FIELDS=1` | 48,321 | 9 |
| `merge TERM_COUNT=2 CUTS_PER_TERM=1 EPOCH_CHANGE=1 NEXT_ACCEPTORS=R1+R2+R3 RACING_ACCEPTORS=R1+R2 NON_ACCEPTOR_FIELDS=1 NEXT_TERM_COUNT=1` | 185,281 | 9 |
| `merge TERM_COUNT=2 CUTS_PER_TERM=1 REGION_COUNT=6 ACCEPTORS=R0+R1+R2+R3+R4 NON_ACCEPTOR_FIELDS=1 VOTES=1` | unfinished |  |
| `merge TERM_COUNT=2 CUTS_PER_TERM=1 EPOCH_CHANGE=1 NEXT_ACCEPTORS=R1+R2+R3 RACING_ACCEPTORS=R1+R2 NON_ACCEPTOR_FIELDS=1` | unfinished |  |
| `durability REGION_COUNT=5` | 14,064,154 | 97 |
| `durability CHANGE_COUNT=2` | 16,057,006 | 108 |
| `durability REGION_COUNT=6 NEXT_ACCEPTORS=R3+R4+R5` | 14,171,785 | 128 |
| `durability REGION_COUNT=3 CHANGE_COUNT=3 CUT_COUNT=4 ACCEPTORS=R0` | 8,489,542 | 61 |
| `durability REGION_COUNT=5 ACCEPTORS=R0+R1+R2+R3+R4` | 17,025,934 | 126 |

### What the models do not cover

- **Liveness.** Complaints, failover and `isCutOff` work through imports. They need each acceptor to import any chain that no cut has covered for a heartbeat; no model checks that. The paragraph on the survivors is an argument only.
  C3 is checked against a fixed set of failed regions: one that fails after the check can stop the new network epoch, within the limits of D3.
- **Time:** the network time, expiry, deadlines, clock leads and days.
- **Anything inside a region:** quorums, liars, handovers between voters and read-backs. A confirmation is taken as true. `agreement.pml` and `acceptance.pml` are unchanged.
- **Contents:** which batches a cut covers, proofs by hash, attestations, archives, `TermHistory` and recoveries. The import rule is assumed for acceptors.
- **Snapshots and pruning.** `durability.pml` does not tell a log from flushed entries, so it assumes step 2 of the argument.
- **The two models together,** and more than one change in `merge.pml`.

## Review

A second, model-run review checked the rules against the code, repeated the 27 mutations of acceptors to see which assertion each violates, and tried 12 of its own.
It found no fork and no lost cut under the rules. Ten of the 12 were caught. The text above includes these corrections:

| finding | correction |
| --- | --- |
| No assertion checked that a promoted region holds the history. `PROMOTED_WITHOUT_HISTORY` failed only because it also removed the majority's poll. | An assertion of its own, and the mutation removes that one condition. |
| No assertion checked that the new acceptors are those of the change that won. | An assertion, and `LOSING_CHANGE_APPLIED`. |
| The model wiped no disk. D4 released disks at the renewal and the checklist earlier, while D1 counted them as losses, so a release could itself break D3. | D5, step 5, and `RELEASES`. |
| The model polled an added acceptor like a promoted one. An activation has no poll, and can share a cut with another change. | `ACTIVATIONS`. |
| The model retired one region per command. The other acceptors then always hold enough copies, so `RELEASED_BEFORE_LAST_CUT` survived. | With `RELEASES`, a command retires any number. |
| "A cut covers all that its parent covers" is false at the start of a network epoch: no voter checks it, and after a promotion a lying leader can lower imports. Ranges taken from the parent would execute batches twice. | O7 states what `CutExecutor` does already. |
| The day had one rule per role, and was wrong if the acceptors changed at midnight. | O8 for both roles. It defers requests by one more commit at midnight, which is not measured. Acceptors should make a batch as soon as their day changes. |
| The checklist missed the snapshot for a returning region, and the clocks. | Holes 13 and 14. |

Two choices stay. A header without imports is safe, since reads, duplicate marks, deadlines and now the day depend on executed state alone.
Roles in command entries suffice, since no client counts regions. C4 could be left to the replica that receives the command, as a retirement's poll is,
but one liar could then promote a region that lacks the history.

## What was built

`Topology` has `acceptorIds`, and the only definitions of the coordinator and of a majority. That step came first, with every region an acceptor, and changed no behaviour.
[Acceptance by votes](acceptance-votes.md) was deleted before it, so what the rules and the models above say of votes no longer applies.

| rules | code | tests |
| --- | --- | --- |
| O1 to O3 | `Topology`, `MergeRules`, `CommitTracker`, `CutExecutor`, `TermHistory` | `AcceptorTest`, `TopologyTest`, `TermHistoryTest` (hole 9), and `DurabilityChecker` in every run |
| O4, O5, O7 | `MergePlanner`, `ImportRules`, `CutDispatcher.isOmitted`, `AcceptorChains` (hole 11) | `AcceptorRuleTest`, `AcceptorTest` |
| O8 | `DayGate` | `AcceptorTest`, `ClosedDayTest` |
| C1, C2 | `RegionRules`, `AcceptorChange` | `AcceptorRulesTest`, `AcceptorChangeTest` |
| C3, C4 | `LivenessCheck`, `AcceptorChangeGate`, `StoredSizePoll`; `AcceptorChangeCheck` at the replica that takes the command | `AcceptorRuleTest`, `AcceptorChangeTest` (holes 1, 2 and 8) |
| D2, D4 | `LossBoundRenewal`, `ChangeAssessor`, `StatusCommand` | `AcceptorChangeTest`, `RegionCommandsTest` |
| D5 | `HistoryHandover`, `RemainingClusters` (hole 12), `DepartureCheck` (hole 10) | `AcceptorChangeTest`, `ArchiveReleaseTest` |
| D1, D3 | | the scenario `acceptors` of the campaign |

`AcceptorMutations` has 15 injected bugs. Two survived at first. With the coordinator rotating through all regions, the test's network reached the expected coordinator by a change of term, so the test now forbids one.
A single read of a removal's progress always says "waiting", because it only starts the flush, so that test now polls.

### Encoding

- A topology entry keeps its bytes. It holds a `ClusterSet`, which has no roles, and a change of roles alone writes one with two empty lists. Clients count no regions.
- The roles are in the commands `set_acceptors` and `add_non_acceptor_region`, and in the snapshots of rules version 6. A cluster's state has the role that it will have in the next topology.
- The genesis has format version 4 only if some region is no acceptor, so other networks keep their IDs. Headers keep their format.

### What went differently

| plan | what was built, and why |
| --- | --- |
| Acceptors make a batch as soon as their day changes. | Every region marks its first batch of a day as a read barrier, which all order without waiting for a heartbeat. In the simulator, no transfer then takes a second at midnight. |
| D4 by extending each voter's `stores_history`. | That flag ignores the archive, and a client would need sessions with every acceptor. Each voter of the client's own region polls the acceptors with `ConfirmStored` instead, only while a client asks, and f + 1 must agree. |
| Every command of C1 waits for the renewal. | `set_acceptors` does, and `add_region` in a network with non-acceptors. A retirement alone still returns at once: after `--allow-incomplete-history` it may never renew, and its disks wait for the same confirmations. `status --wait` covers all three. |
| The voters' wait for C4 does not count against the leader. | The command enters a voter's queue only after its poll. It is dropped at a change of leader, so voters that disagree about the poll cost one view per submission, not one after another. |
| Hole 12: learn the later acceptors. | `GetTopology` replaces `ConfirmRetired`. The replica counts the newest topology that it knows. |
| Hole 9: `coversAcceptances` is false for a term of an earlier network epoch. | Only from rules version 6, since it changes the bytes of snapshots. |
| The exchange only needs to skip non-acceptors. | The wait for a proof by hash, of three to six intervals, is shorter than the detour through the coordinator, so it is 600 ms for their batches. The coordinator also took their gaps for stalls, and would have forwarded each batch to every region. |
| Hole 14: the command shows each acceptor's clock lead. | Not built. The manual asks for three acceptors. |
| The coordinator's voters divide the chains' certificates. | Not built. The longer interval of the non-acceptors leaves them 380 signatures per round instead of an estimated 700. |

## Measurements

Non-acceptors keep the interval of the whole network, so together they make about the same number of batches per second at any size. For the acceptors' interval, a non-acceptor counts as a quarter of a region.
That weight is an estimate, and was not tuned on real machines.

`AcceptorRoundCostTest` counts all signatures that a replica verifies, as a mean over the role's replicas, with five acceptors and 40 calls per second and region. It is simulated, and has no CPU costs.
A relay verifies every certificate of its chains, so it is above the mean.

| regions × voters | round | coordinator | other acceptors | non-acceptors |
| --- | --- | --- | --- | --- |
| 15 × 10, quorums of 7 | 20 ms | 67 | 33 | 32 |
| 10 × 40, quorums of 27 | 22 ms | 231 | 117 | 118 |
| 25 × 40 | 36 ms | 380 | 128 | 123 |

The goal was 150 outside the coordinator. The count still rises slowly, through the certificate of every 16th height and the relays. 25 × 40 ran out of a heap of 12 GB, and finished with 30 GB. No larger network was measured.

148 seeds of the scenario `acceptors` passed. Its ledgers are short, so its archives drop little.

`kestrel bench workloads/faults/lost-acceptors.toml` ran on real processes: 28 replicas on two saturated cores of a shared machine, with a real disk and 14 transfers/s. It destroys two of five acceptors,
the coordinator among them, and one of two other regions. No run lost a saved transfer. The latencies say nothing about dedicated machines.

| run | longest stall of a surviving region | slowest receipt of the warm-up, before any fault | checker |
| --- | --- | --- | --- |
| five acceptors | 8.3 s | 14.2 s | P6 violated by that receipt, which was submitted in the first second |
| control: all seven regions are acceptors | 7.3 s | 9.7 s | no violation |
| five acceptors again | 7.7 s | 7.9 s | no violation |

In all three, each region's slowest receipt of the warm-up belongs to the first two seconds, on cold JVMs. The control came near the limit but did not pass it, so it does not prove that load alone caused the violation. That one was in a non-acceptor, and was not traced.
