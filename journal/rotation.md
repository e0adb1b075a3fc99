# Rotation without people

**Problem.** Twenty replacements an hour need 960 operators' signatures a day. One replacement took nine commands and two people, and a dead machine thirteen. The only automation was a key with a threshold of 1,
which could replace all four voters of a region in 22 s and then remove the other operator.

**Decision.** Operators approve spares and a policy. The ledger requests the ordinary `PendingChange` itself, so decisions, readiness proofs, the limit of f incomplete voters and the handover are unchanged.
[docs/rotation.md](../docs/rotation.md) has the rules. The options below were compared by argument, unless a number is given.

## Who takes a step

| option | verdict |
| --- | --- |
| A controller with a limited key | One more process and key to keep alive, and it could choose the victims. |
| The ledger acts at each cut | Time would withdraw decisions outside the cluster's own chain, and an expiry could then race the end of an epoch. The audit would need entries without a command. |
| **Any voter submits `advance_rotation`** | Chosen. The ledger computes the step, and drops the command if none is due. Every rotation command with one signature counts as a withdrawal, so only the own chain orders it and its time never falls. |

All voters would submit the same step at once, so each waits 600 ms for every responsive voter before it. The agent runs on the existing tick, and sends nothing without a policy.
A first version counted snapshot downloads in the status that execution sends to ordering. That added messages between the stages of every joiner, also without a policy, so ordering now counts them when a voter asks.

## Evidence

- **f + 1 accusers are too few.** With one broken link, one correct voter and f liars would evict the other end. A mutation shows that. n − f signers are still available while the liars and the failed voters are at most f.
- **One command per accuser** would need retractions, and lets a liar write an entry at will. One certificate has a time, rounded to 2 s, and the state's revision. So signatures from different moments do not add up, and none is replayed.
- **Priority by refusal fails.** If voters refused to sign a retirement while they miss another voter, a liar that is silent towards some of them would block it. So the ledger marks the unreachable voter, and sorts.
- A liar could pass on the `report_reachable` of a silent accomplice, and have it marked again at once. Each round would hold up the end of the epoch. A return therefore restarts the timer.

## Spares

- **A replacement begins only once its spare can vote.** Binding them at the request would leave a dead voter behind a retirement with an hour's backfill.
- **Dropping every stalled spare burns the pool.** An operator who approves 100 spares and starts them later would lose one per timeout. The first rule dropped a spare only if a replacement waited for it, or a later one was warm.
  The first run of `workloads/rotation.toml`, with 18 processes on 2 cores, showed that this was not enough. The spares' JVMs took 35 s to start, a retirement was waiting, and three of four spares were dropped within 24 s.
  Now a stalled spare only causes the admission of the next, and is dropped once a later one is ready. Moving it to the end of the queue instead would admit dead spares, each with a snapshot, for ever.
- **Dropping whoever is overtaken** needs no progress reports, but a lying spare claims to be warm at once, and so removes a correct, slow one. So a spare reports its own progress, under a cap: ten timeouts, and 1 ms per entry once it is ready.
  With 200 million entries, a lying spare can thus hold up a change for 55 hours, but only one that needs a complete spare: for age, or at f incomplete voters. The alert for a stuck change fires long before, and one operator can revoke it.
- The cap counts no time in which the spare has stalled already. Otherwise a machine that starts a day after its admission is dropped as soon as a later one is warm.
- Progress is a whole response of up to 1 MiB. A first test capped the link at 3 kB/s, and the spare was dropped, since no response arrived within 20 s. Below about 50 kB/s, a spare needs a longer timeout.
- A command that removes a member admits none. Replicas take a joiner's snapshot when the count of members rises, and the two would cancel out.
- `set_operators` can be ordered by any region, which is how a region with lost keys is recovered. So it only marks the spare of a decided change, and the own chain withdraws that decision a moment later.

## The rate

A token bucket allows its burst on top of the rate, so it is no bound per hour. The ledger keeps the times of the last hour's changes. Since one replacement is pending at a time, checking at its start bounds those that take effect.
The first voters all reach their age together, and would use up the hour at once, so changes for age are evenly spaced. Retirements are not: a burst of them can delay the replacement of a dead voter by up to an hour.

## `member retire`

The command has no operator's key, and the metrics port is optional and unauthenticated. A Unix socket limits the path to 108 bytes. So it exchanges two files with the replica in the data directory.
A query is valid for 5 s, so a killed command leaves no request behind that a later start would submit.

## Measurements

On virtual time, a retirement with a warm spare is released in under 10 s in a network of three regions; `SpareRotationTest` asserts that for every voter.

On real processes, one region of 4 voters with its spares and banks shared 2 busy cores, at 300 transfers a second (`workloads/rotation.toml`, reduced to one region). All four voters retired in a row, and then one was killed.
None of 30,059 transfers was refused or lost. The two retirements with a warm spare took 1.9 s and 2.7 s from the request to the report of the release. The next two spares had just been started, and took 8.5 s and 17.9 s.
The dead voter was replaced after 10.7 s, with a timeout of 10 s, and released 1.2 s later. The cores were saturated, so this run says nothing about the p99. A ledger of 200 million entries has not been measured.

A warm spare holds the history and serves no client, which would have fired `KestrelReplicaNotReady` for ever. That alert now leaves it out.
