# Leads on the clients and the gateway

Independent, model-run tests and reviews suspected these. Each verdict is by reading, unless it names a test or a run.

## No fix is possible

| lead | reason |
| --- | --- |
| Behind a load balancer, one gateway refuses a retry while another's attempt later settles. | That attempt may still be in the other gateway's queue, where no voter knows it. Only an entry can exclude it, and a region in an outage records none. Answering unknown instead would end every refusal, which P6 promises. A gateway now [asks the voters that answer](bugs/refusal-without-lookup.md), and each refusal's `detail` says to cancel first. |
| After a restore of all `.sent` files and `.extent` from an older copy, the client refuses an ID that it had sent. | A restored snapshot equals a state from which nothing more was sent, so it is another client. The same look-up finds the ID while f + 1 voters answer. Comparing inodes would miss a volume's snapshot, and would take a state that was moved to a new disk for damaged. |

## Refuted

| lead | reason |
| --- | --- |
| With slow quorums, no routed payment may ever leave, since its directory must be under 5 s old. | A current read is confirmed within 4 s, and a refused send is repeated as soon as the next read ends. A large download is kept, so the following read asks only for the revision. A slower quorum gives a stale directory, by which no money may be routed. |
| One sent key in a JSON batch delays the refusal of the others. | A batch has one response, which must wait for that key. A batch of UUIDs still refuses each new key alone. One that reads first reports all as unknown at its deadline, which is safe. |
| A custom store loses the network epoch and the retirements. | Both are in its `ClientState`, and the homes are in its filter: `SuccessorRefusalTest.customStoreRemembersTheHomesAcrossARestart`. |
| A gateway that starts while the only region has no quorum gives no stale reads. | No quorum has confirmed its voters, so [it can trust no answer](bugs/read-without-quorum-reports-behind.md). Its error names the outage. |

## Fixed with other bugs

| lead | where |
| --- | --- |
| Requests without a home session have no deadline. | `RequestTracker.onTick` scans them by each bank's session. |
| A move is missed after `UNKNOWN_KEY`. | [Only a revocation ends the poll](bugs/signer-failure-hides-move.md). |
| `feed --follow` overlaps its own read. | It waits for the feed's own future. |
| One expired ID marks new ones as foreign. | [They have separate look-ups](bugs/expired-retry-marks-new-ids.md). |
| An exception in a look-up's callback blocks a bank. | [Each loop continues](bugs/exception-ends-lookups.md). |
| A return that its look-up answers is not noted, and a commit is refused late. | [A call begins once](bugs/call-begins-once.md). |
| The read token, or slow bodies of groups, stop payments. | The token has its own limit, and a group counts once its body has arrived. |
| `/readyz` ignores the state file and a revoked key. | [It checks both](bugs/ready-without-payments.md). |
| A new client follows at most 16 additions. | Only a time limit of 32 s remains. |
| `receipt verify` names a region as the signer of its own addition. | `Issuer` skips that signer. |

## Fixed without a test

| lead | fix |
| --- | --- |
| `keygen` and `init` leave an empty key file on a full disk. | `KeyFiles.writeSecret` removes the file after a failed write. |
| The gateway's limit on reads omits those of a message of reservations. | They count like those of a pacs.028. Each reservation still takes one read. |

## Open

| lead | state |
| --- | --- |
| Retries of old IDs [delay a connection's new transfers](bugs/cpu-shortage-collapse.md#retries-of-old-ids). | Replicas [no longer prove ended calls](bugs/expired-retries-block-later-ones.md), which may have been the cause of the missing outcomes. The run was not repeated. A request still holds the window until its last retry is proved; nothing else limits those proofs. |
| A command is refused if [two addresses of each name drop packets](bugs/first-address-blocks-commands.md), or if its start stalls for 7 s. | The refusal is true. gRPC dials addresses concurrently only with two experimental, JVM-wide flags. Its `round_robin` policy would keep a connection to every address. Neither was tried. |
| `status` [exited with 1 directly after `dev up`](test-races.md). | `dev up` waits until each region has accepted writes once, and `status` requires that of all at one moment. Replicas that have just started on busy cores [refuse at times](cpu-shortage.md), so both may have been right. It was not reproduced. |
| A region that became active after all lower IDs were retired [exports no receipt](bugs/only-retired-regions-known.md). | Not attempted. |
| A cold gateway's reads took 6 to 9 s at 88,000 incoming legs a second. | Seen in one of six runs, and not repeated. |
| An outside checker of clients' records misses its deadline for recovery. | Eight runs had all kinds of traffic on 4 saturated cores; the checker asks for 8. None had a wrong outcome, and three passed. In the other five, which include all four of its plan of bank moves, operators' commands had not ended after 90 s: they timed out, or lost their sequence number to each other. Commands took up to 46 s there. No run had idle cores, so the cause is not proved. |
