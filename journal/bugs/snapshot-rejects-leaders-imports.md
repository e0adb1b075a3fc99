# A returning region replaces a correct leader

**Symptom.** A region returned after 15 s. Two followers installed a snapshot 30 and 80 ms before their leader did. Its next proposal imported a height below that snapshot,
so they rejected it as invalid and replaced it. No answer was wrong.

**Cause.** `ImportRules.verifyImports` treats an import that this replica has pruned like one that breaks the rule.

**How it was seen.** `ActivationTest.certifiedCancellationPreventsTheActivationBeforeItExecutes` failed at commit 6bd8c8f2, which kept a returning chain's backup route for longer.
That change also applied inside the returning region, where it has no use. Limiting it to the other regions makes the test pass, but only by changing the schedule.

**Fix.** A leader proposes nothing while it is behind a certified snapshot that it knows of, and a follower in that state expects no proposal. A stalled download ends the wait, since execution may need the region's batches.
Abstaining would not have helped: without a quorum, the leader is replaced after a timeout instead.

The first version waited only for a required snapshot. A real region of 40 then replaced four leaders, whose followers had installed snapshots first.
Over 18 simulated returns of 7 voters, on links of 2 to 100 Mbit/s, that version had 9 changes of leader, and the final one has 3.

**The leader's own source.** A leader whose request for a chunk waited on a wide-area link was still replaced after 750 ms, although its followers had the snapshot by then.
A download now repeats its open requests as soon as a local peer offers the same snapshot.
Before that change, 40 simulated returns on links of 2 and 5 Mbit/s already had no change of leader, so the test delays the leader's remote answers by 3 s.

**Notices.** A leader that had not heard of the snapshot still proposed old imports. Six to ten of 40 followers rejected such a proposal in each of two real returns. Fourteen would have replaced the leader.
A leader without a remote source finds the snapshot only in its followers' offers, about 100 ms after they have installed it. They know of it 300 ms before that.
So a follower now names the snapshot to its leader at each tick of its download, in a request for later offers. A leader that is searching itself proposes nothing while f + 1 voters have named a later snapshot within 1.2 s.
The followers wait no longer than before, so a liar gains nothing.

| returns with a change of leader | 0.5.0 | with stages, and a [prompt view](../execution-stage.md#installing-a-snapshot) | with notices |
| --- | --- | --- | --- |
| the leader's remote answers are 3 s late | 8 of 30 | 9 of 30 | 0 of 30 |
| all offers to the leader are 400 ms late | not run | 3 of 8 | 0 of 8 |
| 500 ms late | not run | 7 of 8 | 2 of 8 |
| 600 ms late | not run | 9 of 12 | 4 of 12 |

The test of the first row had passed on 0.5.0 by its seed. The changes that remain follow the leader's timeout.

**The interval of the search.** After 10 s of stall, a replica with a download polls once per second. A leader whose remote chunk was late so asked its followers 470 ms after their installation.
It installed 600 ms after them, and was replaced 170 ms later. Earlier runs of that test had passed; which change moved the schedule was not bisected.
A leader with f + 1 notices and no local source of a required snapshot now polls its own cluster at each tick. In the same run it installs 220 ms after its followers.
The earlier poll alone failed the case in which all chunks are 300 ms late, because restarting the download discarded the remote response that was about to arrive. The first valid response now counts.
Polling for an optional snapshot too failed the case of 400 ms: its leader installed 120 ms later, for a reason that was not traced. That case has little margin.

**Open.** Followers that have installed the snapshot replace a leader that needs longer than that timeout to follow them.
`RegionReturnTest.leaderStaysAlthoughItHearsOfTheSnapshotLate` is marked as expected to fail.

Two designs would keep that leader, and both were rejected on paper. Followers could delay their installation until the leader has the snapshot. Or the leader could propose no new imports, and the followers suspend their suspicion.
Either way the region then waits for its slowest or lying voter, 2 s in the test, where the rejection replaces it at once. Followers cannot tell a late leader from one that pretends to be late, so a liar would add that wait to every return.

**Tests.** The two cases `RegionReturnTest.leaderStaysAlthough…`, `leaderInstallsItsFollowersSnapshotIfItsOwnSourceIsSlow` and `leaderPostponesItsProposalsWhileItsFollowersFetchASnapshot`.
