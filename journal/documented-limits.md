# Which documented caveats are bugs

An independent, model-run reading of the pages of 0.2.0 listed 38 places that promise less than the network's requirements, and 22 in which two pages disagree.
The numbers below are that list's. A caveat is a **bug** if a requirement fails within the fault bounds. It is a **limit** if the case is outside those bounds, if no protocol can do better, or if nothing requires it.

## Caveats

| | caveat | verdict | reason |
| --- | --- | --- | --- |
| 1 | Lost or old disks, and kept keys, count toward f. | limit | A voter that has forgotten a vote can cast a conflicting one, exactly as a liar does. Two quorums of 3f + 1 share only f + 1 voters. |
| 2 | A region with more than f lost disks cannot recover. | limit | Its remaining voters may not know the last certified batch, and a backup has no votes. Retiring it loses no receipt. |
| 3 | A receipt is one inclusion proof under f + 1 signatures. | neither | Each signature covers the root, and so the transfer's position. They are the f + 1 matching replies, shared by many transfers. |
| 4 | Lost regions add up until a majority stores the history. | limit | A receipt waits for a majority, so that the others can go on without one region. Waiting for all would break that. |
| 5, 6 | More than f keys of a lost region forge answers and snapshots for whoever has not seen its retirement. | limit | That is more than f liars. Forgetting a retirement that was seen was a [bug](bugs/retirement-not-kept.md). |
| 7 | An erased key may survive on the medium. | limit | A process cannot control that. Such a voter counts toward the f of its epoch. |
| 8 | A replica with a memory fault is wrong until it notices; a joiner has gaps. | limit | The first is faulty. The second executes the same sequence from a certified state, and answers nothing from its gap. |
| 9 | Reads are monotonic across a restart only with a stored state. | limit | A client without any memory is a new one. Its current reads still include every receipt of its home. |
| 10 | Reads may be stale, and say so. | limit | Only a certified prefix is required. A cut-off region cannot know more. |
| 11 | Look-ups need the home, and old entries a backfill. | limit | No deadline is required for them, and none is answered wrongly. |
| 12 | IDs are per bank, and a new ID pays again. | limit | The ID defines what a retry is. Pages that let an edit change an ID hid [bugs](README.md#bugs-of-release-020). |
| 13 | Under rules 1, a voter can lose its vote. | bug | Rules 2 fix it. The README lists what remains until they are activated. |
| 14 | A transfer from before an outage is unknown. | limit | It may be certified already, and only that quorum can tell. New writes are refused. |
| 15 | A client may forget the IDs that it sent. | bug, fixed | See [power losses](bugs/power-loss-forgets-sent-id.md) and [TypeScript](bugs/typescript-restart-refuses.md). That it cannot know another client's IDs is a limit. |
| 16 | Only a majority of regions resumes. | limit | Of two regions, neither can tell the other's death from a partition. |
| 17 | Deadlines hold on virtual time. | bug, open | The README lists those that real machines miss. |
| 18 | A liar within all timeouts stays. | limit | It looks like a slow correct voter, and its delay is far below 10 s. |
| 19 | A flooding member slows its peers. | bug | Members may lie, so their input must be limited. Floods of handshakes by strangers are a limit: they fill the link before any replica sees them. |
| 20 | A region that cannot execute the network's load refuses its own. | limit | Every replica applies the whole sequence. Such a region caps no other. |
| 21 | Twenty changes an hour end at about 250 GB. | bug, open | The requirement is 500 GB. |
| 22 | Two billion entries are a projection. | unmeasured | No failure is known. |
| 23 | Backfills raise the p99, and a joiner without a pin is slow after 40,000 epochs. | limit | Ordering is not starved, and a pin removes the delay. |
| 24 | 1,000 replicas ran once, and missed a goal for latency. | unmeasured | The goal is our own, and that run had no violation. |
| 25 | Chain time follows a quorum's wrong clocks. | limit | No other source of time exists. The order does not depend on it. |
| 26 | Days close only from rules 2 on. | limit | Closing earlier ones would change executed history. |
| 27 | With no region of the genesis left, the genesis alone leads nowhere. | bug in part | [Adding a region](bugs/region-add-without-genesis.md) then failed. [Disaster recovery](../docs/disaster-recovery.md) has the steps that remain. |
| 28 | Every region stores every entry. | limit | It is required. |
| 29 | There are no reservations, returns or account closures. | limit | None is required. |
| 30 | A stolen key's transfers are final, and a lost threshold has no remedy. | limit | Saved transfers never move. Any remedy would be a way around the threshold. |
| 31 | An audit cannot confirm an omitted duplicate, or notice a rewritten disk without a checkpoint. | limit | The ledger holds only that duplicate's hash, and a disk cannot vouch for itself. |
| 32 | A small receipt may need more than the genesis. | limit | `--self-contained` gives one that does not, at a size that grows with the epochs. |
| 33 | The TypeScript client does not follow a retirement. | limit | It is the minimal client, and must be pointed to the successor. It gives no wrong answer meanwhile. |
| 34 | The upgrade from 0.1.0 needs a stop. | limit | That release negotiates no version. |
| 35 | The gateway, the dashboard and the metrics have no TLS. | limit | Protecting them is left to the deployment. |
| 36 | Views of the status are unsigned. | bug, fixed | [One liar](bugs/false-view-hides-outage.md) decided them. That a liar can hide its own problem is a limit. |
| 37 | pacs.008 is not checked against the whole schema, and a changed row is a conflict. | limit | Both fail closed: no row is paid twice. |
| 38 | The scrub takes 22 days for 500 GB. | limit | Every read checks its checksum, so the delay gives no wrong answer. |

## Contradictions

| | subject | what holds |
| --- | --- | --- |
| 1, 2 | What a refusal covers | The stronger: every earlier submission of the client. Another client's submission cannot be known in an outage. |
| 3 | Reads across a restart | They are monotonic for a state file; see caveat 9. |
| 4 | A suspended bank | Both: a new transfer is refused, and one in a batch fails. |
| 5 | The time to a refusal | 3 s after a lost quorum. The 3.5 s are for a lost coordinator, and the checkers' 5 and 10 s are their margins. TypeScript stops sending as soon, and reports at its timeout. |
| 6, 7 | Deadlines against measurements | The deadlines. The misses are a known issue. |
| 8 | An old disk | It cannot always be detected, if all who saw its last vote are down. It counts toward f until its restart commits. |
| 9 | Floods | The stronger; see caveat 19. |
| 10 | Keys after a replacement | No key of the replaced voter stays valid. Requiring new keys of all would let one dead voter block a change. |
| 11 | Keys after an empty disk | Both: a lost disk needs new keys, and a voter whose own disk returns keeps its key. |
| 12 | Removing a retiring member | The stronger: it is [refused before the handover](bugs/repeated-removal-skips-handover.md). |
| 13 | Exit code 0 of a file | It means that every row is paid. Exit code 1 does not mean the opposite, and the result file tells. |
| 14 | Verifying from the genesis | With a self-contained receipt; see caveat 32. |
| 15 | HTTP 404 and 409 | The table has both meanings of each. |
| 16 | Banks' old software | It keeps working. The machines that run one bank's files upgrade together. |
| 17 | Few open files | A running replica is not stopped. Below a minimum it does not start. |
| 18 | Past balances | At any size. `SIZE_TOO_OLD` lasts only while a replica builds its index. |
| 19 | The backfill's 32 MB/s | It is the lowest cap, not a guaranteed rate. |
| 20 | The goal for 1,000 replicas | 500 ms. |
| 21 | Disk per entry | 200 bytes with references of 35 bytes, and 305 with 140. |
| 22 | What an audit needs | It trusts only the genesis. Reading a live network needs a key. |
