# The mailbox and the inbox

## Problem

A payee's bank saw accounts, an amount and a hash, so it could not credit its customer without a second network. A rejection's reason reached the payer as `MS03`.
Names must stay off the ledger, a mailbox may lie, a gateway keeps no state, and a payment's keys and hashes could not change.

## Decisions

Only the chosen options were built. The others were rejected on the arguments given.

**The feed drives the inbox.** The recipient derives a message's key from the entry, and asks the mailbox for it. A mailbox therefore has no order or cursor to lie about.

| option | why not |
| --- | --- |
| Read the mailbox in its order, and match each message with the ledger | Needs a durable set of matches at every gateway, and a sequence without gaps over concurrent database transactions. |
| A key of only the payer, accounts, amount and details hash | Two payments with equal details and different UETRs would share one message. The key also has the transfer's ID, and a resend that is recorded under another ID is delivered again after its receipt. |

**Two slots per key.** With only the first message, a resend could not replace an unreadable one. With all, one sender could make a fetch arbitrarily slow. The mailbox keeps the first and the latest.
An inbox takes the earliest that matches, and remembers the hash of its last 65,536 matches. After a restart, a mailbox can still withhold the first and show a resend.
Both are signed by the payer for that entry, and differ only in fields outside the details hash, such as `MsgId`.

**A notice gets its position from the ledger.** A recall has no entry, so nothing stopped a mailbox from showing it twice. The recipient records a cancellation whose ID is the notice's hash.
The ledger then removes replays, and all gateways agree on one order and one cursor. It costs a commit per notice.
A watermark of send times in the cursor would drop notices that an outage had delayed, and a file of seen IDs differs between gateways.
The recipient checks that the ID is the content's hash, or a sender could cancel any of its IDs.

**A missing message delays later items by up to 3 s.** Passing it at once would need either a second item for the late message, or a cursor that lists the open positions.
A payer that still runs 0.5.0 therefore delays each of its payee's items by that time.

**The owner of an unlisted account stays private.** A look-up of any account's bank was planned, and dropped because the API hides that on purpose. Such a payment's message follows its receipt.

**Contacts have no revision in the ledger.** A bank's keys and home change in several places, including a region's retirement. The API hashes the list when one of its immutable sources is replaced.
A mailbox reads it in a role of its own, since an auditor's key would show it every entry.

**Forwarding has no queue table.** A row is due if its recipient's mailbox is another one. So one scan covers failures, stopped instances and banks' moves. New messages leave from memory.

## Measurements

All processes of a run shared **2 cores** of a 32-core machine whose load average was about 200: the replicas, the mailboxes, PostgreSQL 15 with `fsync` on a shared real disk, and the client.
These are single runs that include the JVMs' warm-up. The goals, 15,000 messages and 20,000 items a second, are not shown.

`MailboxBenchmark` stores envelopes of 3,000 bytes, open loop, and then fetches them all. CPU times cover both steps.

| path | offered | stored | p50, p99 | fetched | CPU per message: mailboxes, PostgreSQL |
| --- | --- | --- | --- | --- | --- |
| one region | 7,000/s for 25 s | all, 6,953/s | 145, 436 ms | all, 14,268/s | 104, 70 µs |
| one region | 15,000/s for 8 s | 73%, 8,783/s; the rest refused | 2.6 s, none | all stored, 11,457/s | 81, 61 µs per stored message |
| forwarded to a second region | 4,000/s for 20 s | all, 3,133/s | 4.8, 5.7 s | all, 9,180/s | 143 + 145, 117 µs |

The cores were the limit. By extrapolation, 15,000/s in one region need 2.6 cores for the mailbox and its database, and 6 for two regions with forwarding. A row takes 4.2 to 4.6 KB with its indexes, since a page holds two.

| on H2, the first embedded database: 40,000 transactions of 3 KB | time | the command's CPU |
| --- | --- | --- |
| `transfer submit --file` | 57 s | 45 s |
| `inbox read --json` | 27 s; 2,460/s in its second half | 38 s |

Each item costs an X25519 agreement, an Ed25519 verification and a validating parse, which run on all cores. They were not profiled. Reading the feed, fetching and opening a page do not overlap yet.

## Failures

- The first forwards ran in the gRPC context of the sender's call, which cancelled them when that call ended. Every functional test passed, because the scan repeated them a second later.
  The benchmark showed it: the recipient found 315 of 24,000 messages, and afterwards all.
- The first embedded database was H2 2.5.252, with `CHECKPOINT SYNC` after each write. `InboxTest` once lost a confirmed message when it killed that mailbox.
  A loop that writes, deletes and then halts the JVM, with H2's `RETENTION_TIME` at 100 ms so that the file's space is reused, lost 2 of 432 confirmed messages.
  The first guess was H2's background writer, but without it (`WRITE_DELAY=0`) the loop lost 4 of 1,104. The cause within H2 was not found. SQLite in WAL mode replaced it, and lost none of 960 in 80 halts.
- A call of the inbox without items ended only at an empty read of the feed, which a bank that keeps paying never has. It now ends at the first ledger size that it has seen.
- A model-run test with real processes found four defects, none of which moved money. Each has a test in `InboxTest` or `TransactionDocumentTest`.
  - The only original group of a pacs.002 or pacs.004 also went, with its free text, to a bank whose transaction named another group. Such a transaction now gets only the groups' status.
  - A return's key omitted its reference. A resend with another reason code was a conflict, but became the item's message if that was missing. Comparing the code in the inbox was rejected, since the SDK takes any reference.
  - A resend that was recognized only after a conflict, such as a reservation without its UETR and its time, delivered no message.
  - A transaction over 64 KiB to an account outside the directory was paid without its message. It is now refused if any bank has an encryption key, since its bank is unknown.
- The pool's timeout of 2 s also applied to the first connection, so a mailbox did not start on a busy machine.
- A new call changed the draws of `ApiFieldFuzzTest`, which then met a failed last return in an answer of `FindSettlement`. The original's payer needs that entry for the returned total, so the test now permits it in that call alone.
