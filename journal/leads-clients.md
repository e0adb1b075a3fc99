# Leads on the clients and the gateway

Independent, model-run tests and reviews suspected these. Each verdict is by reading, unless it names a test or a run.

## No fix is possible

| lead | reason |
| --- | --- |
| Behind a load balancer, one gateway refuses a retry while another's attempt later settles. | That attempt may still be in the other gateway's queue, where no voter knows it. Only an entry can exclude it, and a region in an outage records none. Answering unknown instead would end every refusal, which P6 promises. A gateway now [asks the voters that answer](bugs/refusal-without-lookup.md), and each refusal's `detail` says to cancel first. |
| After a restore of all `.sent` files and `.extent` from an older copy, the client refuses an ID that it had sent. | A restored snapshot equals a state from which nothing more was sent, so it is another client. The same look-up finds the ID while f + 1 voters answer. Comparing inodes would miss a volume's snapshot, and would take a state that was moved to a new disk for damaged. |
| A new client whose connections take over 8 s is refused in a healthy region. | Until a voter answers, it cannot tell that from a network that hangs, which it must report within 9 s. The refusal is true. A pause of its own process does not count, since it counts ticks. |

## Refuted

| lead | reason |
| --- | --- |
| With slow quorums, no routed payment may ever leave, since its directory must be under 5 s old. | A current read is confirmed within 4 s, and a refused send is repeated as soon as the next read ends. A large download is kept, so the following read asks only for the revision. A slower quorum gives a stale directory, by which no money may be routed. |
| One sent key in a JSON batch delays the refusal of the others. | A batch has one response, which must wait for that key. A batch of UUIDs still refuses each new key alone. One that reads first reports all as unknown at its deadline, which is safe. |
| A custom store loses the network epoch and the retirements. | Both are in its `ClientState`, and the homes are in its filter: `SuccessorRefusalTest.customStoreRemembersTheHomesAcrossARestart`. |
| A gateway that starts while the only region has no quorum gives no stale reads. | No quorum has confirmed its voters, so [it can trust no answer](bugs/read-without-quorum-reports-behind.md). Its error names the outage. |
| Concurrent commands of operators take each other's sequence number without end. | A command loses its number only to one that has executed, so each loss is another's progress. No program repeats a command by itself, and a rejected one holds no number. |
| A region that became active after all lower IDs were retired, or that a client trusts only by a pin, [exports no receipt](bugs/only-retired-regions-known.md). | Both were fixed earlier. A pinned client learns the addition's signers from the topology: `RetiredGenesisClientTest`. |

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
| A cold gateway's reads took 6 to 9 s at 88,000 incoming legs a second. | Seen in one of six runs, and not repeated. |
| An outside checker of clients' records missed its deadline for recovery in its plan of bank moves. | Five runs on saturated cores missed its deadline for recovery. In the one that was traced, the checker's move into a region lost to that region's retirement, and it repeated the move against `wrong_region_state`. A later run passed, in which the move won that race. No run had idle cores. |
| While the quorum needs a voter with remote ID runs, [new payments among old retries](bugs/resend-refuses-new-payments.md) can be refused. | `ReadBudgetTest` has the expected failure. The SDK could send retries in their own requests, but it knows only its own, and would reorder a bank's transfers. |
