# When a configuration takes effect

**Problem.** Version 0.1.0 could halt a cluster for good within the fault bound, in three ways. A learner that had reported ready died and was promoted anyway. A voter that was
down for eight changes returned without a key. A process on an unmounted volume replaced the keys of the real disk. A mistyped API address was also promoted unseen. The cause was
one: the ledger decided from old reports, the decision was final, and the leader checked only that peers were connected.

The earlier campaign missed all four. It made at most four changes a seed, killed no learner for good, never brought a disk back after an empty one, and had no addresses that could be wrong.

## Where the proofs live

| option | result |
| --- | --- |
| Proofs as ledger commands | n entries and a global round for each attempt, repeated for as long as a dead learner waits. |
| Each voter checks what it has seen itself | No format changes. But a learner that proves only to the leader makes each leader propose a batch that stalls. |
| **Signed proofs in the epoch's last batch** | Every voter reaches the same verdict from the batch. About 170 bytes a proof; those already in a voter's pool are not verified again. |

The mirror image of the second option remains: a liar proves to the followers only, and they suspect a correct leader. So a follower forwards a complete set to the leader first.

A proof names a key, a member and a time, not a configuration. With 64 queued changes a voter then signs at most two key proofs, not 64.

## Decisions that can be withdrawn

A final decision made validity monotonic: a voter could judge a proposal from any executed prefix. With proofs required, a final decision that never gets them would block all later ones.

| option | why not |
| --- | --- |
| A decision expires | Each dead learner delays every other change by the timeout, repeatedly. |
| End an epoch only when all the chain's commands have executed | A stream of reports delays it without bound. |
| A cancellation becomes final at the next epoch | `cancel_change` would answer `ok`, and the learner could still be promoted. |

**Choice.** Every possible change gets its own decision, and the chain takes one. Only two operations remove a decision. They count only in the cluster's own chain, and only they
must execute before an epoch ends. Both are limited: one needs the operators, and the other has a budget. A forged one delays the end too, since only execution can tell, but it does not excuse the leader.

## Keys

A voter without a registered key keeps its current one. That deleted the reserve of two keys and the condition of a keyed quorum. The cost is forward secrecy: a key that spans several epochs is
erased one epoch after its voter returns, not at once. The voter held those epochs' keys during its outage in any case.

A wrong guess: this looked free of new attacks. Two liars can each register one key just after the other's renewal is decided, and so cause epochs for ever. Every registration into an empty queue now draws on the budget.

## Binding a command to the restart nonce is not enough

That was the planned fix for the unmounted volume. But the command can already be in a locked batch, which is certified before the next process's nonce, and the auditor sees no nonces.
So voters drop a pooled command on a disconnection or a new nonce, and safety does not rest on that: `replace_epoch_keys` now takes nothing away. The voter's key changes only in its own renewal, on its own recent proof.

## Measurements

In the simulator, the longest gap between the coordinator's batches is 12.59 ms without a change, 12.62 ms while a follower is replaced, and 12.74 ms while the leader is (`ActivationTest`).

On real processes a client still sees a change. These are single runs of one region of four at 300 transfers/s, on 4 cores of a busy machine. Each figure is the median, over 12 replacements,
of the slowest transfer in a window of 400 ms.

| replaced | before the change | around it |
| --- | --- | --- |
| the oldest voter, which leads, in 0.1.0 | 56 ms | 136 ms |
| the same, with proofs | 45 ms | 127 ms |
| the newest voter, with proofs | 40 ms | 64 ms |

So the proofs add nothing visible. The rest was not traced; the guesses are the new leader's uncompiled code, and the client's confirmation of the epoch.

The rotation campaign passed 3,000 seeds, a third of them with lossy links, and found no further fault. Its one early failure was the scenario's: a replica that lagged refused the operator's next command.
Six mutations, one for each condition, are caught.

With three regions of four at 300 transfers/s, every voter was replaced three times over, and all 127,200 transfers were saved. Idle, suspended and new clients then paid at
their first attempt in each region: the Java SDK, the TypeScript client, the gateway and the command line.

## What remains

- A lying voter can keep a command of an ended process and have it ordered later, until [it expires](bugs/replayed-command-of-ended-process.md). That costs a renewal, and no vote.
- A process that runs on an empty disk until its renewal is certified makes the real disk an old one. That voter counts toward f until its next renewal.
- An added region has no chain to carry proofs. Its members report ready only on fresh proofs from all, but a lying member can send the last report late.
