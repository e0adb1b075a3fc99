# Bugs found by fault testing

None broke safety. Each stalled a cluster or a client, stopped a replica, leaked memory or kept latency high.

## Random scenarios

| bug | fix | found by |
| --- | --- | --- |
| View changes spun after a whole region's clocks stepped: leaders proposed the median of stale clock reports. | A replica forgets its peers' reports when its own clock steps. | the first 200 seeds |
| A learner that was promoted before its restart nonce committed stalled a 4-voter cluster. | It reports ready only after that. | the first 200 seeds |
| A snapshot restore on a retired cluster read pruned heights. | It starts above the chain's base. | the first 200 seeds |
| Banks of a retired cluster that still ran never moved: the SDK asked it to prove its own retirement. | It asks another region. | the first 200 seeds |
| A voter whose current epoch key alone was corrupt never re-keyed. | It checks every key that it needs. | 21 of 300 seeds |
| `isRejectedWith(OK)` was true of a command refused for lack of live replicas, so the simulated operator took a retirement as done. | It is false for `OK`. | 6 of 500 seeds, once regions were destroyed |
| After a power loss, f + 1 correct voters had yet to execute a bank's admission again. The SDK gave up its sent transfers as unknown. | It keeps asking. | 1 of 700 seeds |
| Chain time stood still for as long as the clocks had been stepped ahead. Nothing expired, and the re-keying budget never refilled. | It advances at 3/4 of the monotonic rate. | 1 of 1,500 seeds |
| A restarted voter had the last batch only as its snapshot. It could neither vote at that height nor serve the batch, and one snapshot proves nothing. With one other voter faulty, the cluster stalled for good. | The log is synced before a snapshot, and batches below it are served. | 2 of 1,500 seeds |
| The same, when the batch was a retired cluster's acceptance of its own retirement. The first fix covered only followed chains. | Retired chains are served too. | 1 of 8,000 seeds |
| A client whose fallback region was the retired one asked it for the topology for ever. | It prefers a writable home. | 1 of 8,000 seeds |
| A `ThreadLocal` cursor referred to its entry store, so no closed store was collected. A server has one store; a campaign ran out of memory. | The cursor is a static class. | a campaign of 1,000 seeds |
| The SDK signed an empty request, and threw, when chain time jumped while a look-up had found all of a request's transfers. | It finishes such a request first. | 1 of 16,000 seeds |
| A removal from six voters was accepted while an addition was queued. The addition went first, and the removal, which now lowered f, waited for ever. | It is refused unless it allows a lower f. | 2 of 40,000 seeds |
| A transfer had no outcome for 2 minutes. Its region was retired with a chain time 125 s ahead, and its replacement request expired at the successor. The SDK asked for a proof of absence past the first request's expiry, which the successor could not sign yet, and sent nothing meanwhile. | The look-up covers only the expired requests. An ID with a later expiry is sent again, and is not refused before that expiry. | `mixed` seed 86441; the scripted clusters of the SDK's tests had shared one clock |
| The freshness check took the signer of a read's checkpoint for the reader's home, and reported a correct read as a violation of P3. | It uses the connection's home cluster and its successors. | seed 51166 |
| An added region stayed pending. Its seed addresses were in a retired region, the other genesis voters were replaced and destroyed, and simulated replicas have no bootstrap address. No current voter connected to it. | Every 5 s, replicas connect to the unresponsive members of a pending region, which then request the configuration proofs from them. | mixed seed 35901; `BootstrapSimulationTest` has the case |

A removal can still come to wait like that, if a later addition overtakes it or an earlier removal is cancelled. `member cancel` ends it.

Seven of the earlier rows got a scenario test later, and six of those tests were seen to fail with the fix reverted. The one for the stale clock reports passes
without its fix, so it proves nothing about that. The restore on a retired cluster has no test of its own.

**Faulty voters could use up the keys of a voter that was down.** Seed 3380420 on 03b129f, 1 of 12,000. The twins of two faulty voters re-keyed in turns,
which made most of 8 epochs in 2 s while a correct voter was down. It was left without a key, and the faulty voters had lost theirs. With 6 of 9 voting, no
batch could register a new one, so the stall was permanent. No answer was wrong.

No epoch is now decided for re-keying alone unless every other voter keeps two registered keys. The price is that a voter that registers none keeps one
that lost its keys from voting, until the operators' next change. Both count toward f, and the cluster goes on while they stay within it. The seed does not replay on other code;
`MembershipTest.rekeyingCannotUseUpTheKeysOfAVoterThatIsDown` has the rule.

## The wider campaign

The first 10,000 seeds of the mixed scenarios had four failures, with two causes.

**A backfill asked only destroyed replicas, for ever.** Seed 146 destroyed three neighboring regions of four voters. A transfer used the first four peers that were
not excluded, counted from a fixed index. A timeout took 2 s and excluded a peer for at most 8 s, so the first dead peers returned before the last were tried.
A trace showed 120 requests in a row to 12 peers. One region lacked 7 entries and refused all writes. Earlier tests destroyed at most 7 consecutive sources; Frankfurt has 13.

| option | verdict, by reasoning |
| --- | --- |
| Longer exclusions | Any constant fails at some size of network, and each delays the recovery from a short outage. |
| Move a failed peer to the end of a queue | It takes 2 s per dead peer. Liars that deliver little, and never fail, come to hold all four slots. |
| Draw a new index at each failure, while nothing was delivered for 10 s | Chosen. A transfer that advances is unchanged. |

The new index alone would leave a slow peer before its longer timeout is used, so a late response earns one retry.
`SavedDataTest.backfillFindsTheSurvivorsAmongManyDestroyedSources` has both cases.

**The activation check took a faulty voter for a correct one.** In seeds 2333, 6088 and 6851 a flipped bit destroyed the file of a voter's next epoch key, and the epoch changed
before its report was executed. No system can prevent that: a voter that is cut off cannot report, and no change may wait for one voter. The check now exempts one lost key
per corrupted key file. Exempting every replica with a corrupted disk would have hidden wrong erasures. `ActivationTest` asserts that such a voter regains its vote.

**The durability check took a detached disk for a lost one.** Seeds 69234 and 71159, 2 of a later 36,000. Two of four voters started on temporarily empty disks between a cut's
certificate and its first execution. Their own disks held the cut and came back, but the check saw only the empty ones. It now counts what was synced to such a disk until it returns,
and then checks every cut again. A disk that is lost counts as before. `SavedDataTest` has both cases.

**The simulated network had no bootstrap address.** In seeds 64523 and 97078 a client's region was retired, and the client was cut off while every voter of the other genesis regions
was replaced and destroyed. No address that it could know led to a voter. That is what bootstrap addresses are for, and the outage scenario now has them. They answer only after the faults, and only once
no voter has an address of the genesis: addresses that always answer would hide faults in the client's other ways to find the voters. `BootstrapSimulationTest` has the case.

**The freshness check took a fallback cluster for the home.** In seed 51166 a bank of Frankfurt began a read at 15.631 s, and all four of its voters confirmed size 25, which covered Frankfurt's receipts.
Frankfurt lost power 3 ms later. The read ended at 32.796 s under São Paulo's checkpoint of size 26, so the check required São Paulo's earlier receipt at size 27, for a transfer that São Paulo had ordered.
P3 covers only the home's receipts. The same mistake let a fallback's answer pass without them. `FreshnessCheckerTest` has both cases.

**A repaired replica reported a whole history too early.** `DivergenceProcessTest` found this one on a loaded machine. Entries that were executed again were compared with the disk only at the next flush, up to a
snapshot interval later. If that flush was the shutdown's, it quarantined the file and left a gap. A start now flushes after the replay, and the history is complete only after that.
The simulator's blocks have 4 entries and its tests waited for several snapshots, which hid the delay.

## Deadlines and clocks

Each was seen on real processes, and then reproduced on virtual time.

| bug | fix | before and after |
| --- | --- | --- |
| A region that was cut off waited as long as for a change of coordinator. | It refuses once no majority has imported a batch for 2 s. Imports go on during a change of coordinator. | 3.4 s to 2.56 s (`quorum-loss.toml`'s partition, one run) |
| Without a quorum of agreeing clocks, chain time advanced by the time from a certificate to the next proposal. Under load that is almost none. | It is measured from the eighth batch before. | 36% of real time to over 60% |
| A jump of chain time expired the requests in flight. | The SDK signs those again. | 16 refusals to none |
| A first connection that hung counted as an outage only after 8 s. | It does after 2.5 s. | over 8 s to under 4 s |
| Voters blamed a leader for requests that arrived while its batch was being agreed on, or that had expired. With slow agreements each new leader was deposed after one batch. | The omission is measured to the certificate before the last batch. | see below |

The last row came from the stall of 10.1 s in [outside-check.md](outside-check.md). The simulator had no CPU limit, so it now has a fault that pauses a replica at random
and runs it for 5 ms in between. With two restarts and a power loss in a region of four, 40 seeds gave these times to a receipt:

| longest pause | median, before and after | worst, before and after |
| --- | --- | --- |
| 400 ms | 2.2 s, 2.1 s | 3.3 s, 3.0 s |
| 600 ms | 3.4 s, 2.8 s | 10.3 s, 5.4 s |
| 800 ms | 5.0 s, 4.2 s | 14.9 s, 8.8 s |

That shows a chain of timeouts of the right length, not that it was the one in that run. The first guess was the 8 s for which `ClaimTracker` ignores a peer; the two slowest
seeds that were traced showed changes of view instead.

## Latency under liars

No seed failed on these, because the campaign's deadlines are generous. A table of latency percentiles per behavior showed them:
regions of 7, 10 and 4 voters, f liars in one, 100 transfers/s, simulated. With liars that do no harm the p99 is 228 ms.

| bug | fix | p99 of 5 s windows, before and after |
| --- | --- | --- |
| A voter from which the leader withheld certificates asked its peers only after a quarter of the leader timeout. | It asks 15 ms after the next proposal. | median of 36 windows: about 420 ms to 240 ms; the worst stayed near 950 ms |
| A backup subscription ended as soon as a withholding spreader behaved for 2 s, so the spreader could repeat the delay. | It is held for 30 s. | 10 voters, after the first 10 s: 232-478 ms to 229-235 ms |
| In `pbft`, an equivocator completed one voter's commit quorum. That voter never sent its own vote, which the others needed. | It broadcasts the certificate instead. | 331-563 ms to 226-227 ms |
| A valid certificate was rejected if the receiver had counted the other vote of an equivocator in it. | It is verified as a whole. | found by reading, while chasing the previous one |

Wrong guess: the first `pbft` fix covered only a commit by the engine, and changed little. Printing each stalled voter's
tally showed that the silent voter had got the batch through its backup subscription to the liar.

A withholding leader was usually not replaced: its victims fetch from their peers, so no timeout expires. Voters now count its commit certificates against
its proposals, and more than f victims replace it. With f or fewer it stays, since f suspicions end no view.
`LyingLeaderTest`, whose liar picks its victims at random, therefore requires only normal latency of it. That test first had
a limit of 400 ms, which a withholder's change of targets broke with 520 ms. It was raised to the product's target of 600 ms, and is 400 ms again.

## The harness

No fault was dropped and no campaign deadline was changed. Lies, twins and lost state share the same f voters of a cluster.
A region is destroyed only where the others are a majority.

The forger was too weak at first. Each of its statuses suspected the leader, so as a new leader it handed over before it proposed.
That showed when 600 seeds missed an injected bug: one attestation too few. It now keeps its leadership, and a scenario test that
makes it lead again and again catches that bug as a repeated ID.

A seed costs about 0.3 CPU-s once the JIT is warm. The profile is flat, with no method above 3%, so nothing was optimized. Seeds
that failed ran to a 2-minute deadline, which had made the mean look like 1 s.
