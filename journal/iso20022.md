# ISO 20022 at the gateway and in files

## Problem

None of 39 public sample messages was accepted, a single message took over a second, and the gateway took no XML.

## One implementation

The gateway runs a payment file's steps: `MessageReader`, `InstructionSpool` and `FileSubmission`. Only the spool's storage and the reads differ.
So the IDs, the details hash and the comparison with payments of earlier releases exist once.

A current read takes as long as a transfer, so `BankStateCache` keeps the directory and the key policy. A cached directory may accept a route, but only a current one refuses it.
A bank with payments from before 0.4.0 still waits for one look-up per message. `LookupBatcher` merges those; that bank's rate was not measured.

## Routing

| option | result |
| --- | --- |
| Route while parsing, and reject the whole file | `--dry-run` would need a connection, and a paid file could not be repeated after its payee left the directory. |
| Record a refused transaction as cancelled | Final and without reads, but a corrected message could not keep its UETR. |
| Route when sending, and look up a refused transaction | Chosen. A resend is compared under its recorded accounts. |

The agents, intermediaries and `SttlmAcct` now select the accounts, which supersedes those rows of [the earlier table](pacs008-terms.md). `XpryDtTm` is a deadline, and is refused like the others.
`INDA` with a payee that only `InstdAgt` names is refused, since that bank would also debit the sender in its own books.

The directory lists only settlement accounts. So a listed payee cannot be paid on another account by a message: nothing shows that the account is its own.

## Finding the original

A pacs.004 names a UETR, and a return needs a position. The first plans were a backward scan of the statement, which grows with the bank's traffic, and an index of credits in each gateway.
Both assumed that only the payer's region indexes its IDs. Every region does, so one more `SettlementQuery` answers it without state. It hides every entry that did not pay the caller.

A return's ID comes from the original's recorded ID and the `RtrId`. Fedwire's returns have no `RtrId`. Using the `MsgId` there would pay a resend under a new one again, so the amount takes its place.

## Prowide

| part | time |
| --- | --- |
| jar | 54 MB, on the class path of only the commands that use it |
| JAXB reading a 3.2 KB pacs.008, without validation | 100 to 137 µs, and 0.4 s for the first |
| SAX with the generated schema, routes and details, before the changes below | 217 to 239 µs, and 1.5 s for the first |
| JAXB writing a pacs.002 | 17 to 30 µs, and 0.5 s for the first |

These ran on two cores of a busy machine. Prowide's model therefore writes every message and generates all 27 schemas, and SAX still reads, because JAXB does not validate.
The generated schemas equal ISO's for pacs.008.001.08 and 13, pacs.009.001.08, pacs.004.001.10 and 14, pacs.028.001.03 and pacs.002.001.10. The other 20 were not compared.

## Public samples

53 Fedwire and FedNow samples of moov-io ran through a gateway, with their member IDs, amounts and UETRs replaced. 52 were executed; one asks for the status of a pain.013, and is refused. All 53 answers were valid.
RTP's samples have an empty `MsgDefIdr`, which is now ignored. Its pacs.009 is refused, since its `DbtrAcct` is no ledger account.

## Speed

One gateway on 4 cores, at 5,000 Fedwire pacs.008 messages a second. Each line is one run, and other work shared the disk and the memory bus.

| state | settled | p50 | p99 |
| --- | --- | --- | --- |
| the SDK alone; JSON through the gateway | 5,000/s; 5,000/s | 31 ms; 32 ms | 56 ms; 63 ms |
| first version, 15 s of warm-up | 2,647/s | 2,227 ms | 4,095 ms |
| pooled parsers and validators, with a profiler | 4,984/s | 996 ms | 1,571 ms |
| details normalized without regular expressions, and 35 s of warm-up | 5,000/s | 31 ms | 118 ms |
| the same with ZGC | 5,000/s | 28 ms | 58 ms |

In profiles, creating the parser and validator took 22% of a message's time, and normalizing took 22% of the gateway's. The optimizing compiler was still busy after 25 s, so the third line's gain is partly the warm-up's.
G1's pauses were 3 to 9 ms, which does not explain 118 ms, so the collector stayed. [The next run](../docs/iso20022.md#speed) with G1 had 40 ms; the cause of the slow one is unknown.

Seconds per message, with four replicas, two gateways and the command on two cores of a busy machine:

| interface, transactions | pacs.008 | pacs.028 | match | pacs.004 | reserve | pacs.002 |
| --- | --- | --- | --- | --- | --- | --- |
| gateway, 1 | 0.09 | 0.08 | 0.10 | 0.33 | 0.09 | 0.15 |
| gateway, 2,000 | 0.48 | 0.46 | 1.42 | 3.50 | 0.38 | 1.48 |
| file, 1 | 3.7 | 3.0 | 3.4 | 3.8 | 4.6 | 3.8 |
| file, 10,000 | 7.5 | 6.4 | 12.4 | 26.6 | 7.6 | 11.9 |

Before a pacs.002 stopped reading the reservation's state first, its column had 0.23, 2.79, 4.0 and 18.8.
The worst gap was the pacs.004, with three reads in sequence. An original's first return now skips one: 2,000 returns fell from 3.82 to 2.18 s, and one from 0.25 to 0.19 s, in one pair of runs.
`feed --camt054` took 7.4 s for 144,115 entries with 71,759 credits, and `feed --json` 6.9 s.

## The benchmark, repeated

A second run of `bin/bench-iso20022`, on `1733b7a8` and 12 cores of an idle machine, settled 5,000 a second in all three modes. The p99 was 56 ms for the SDK alone, 57 for pacs.008, and 48 with SoftHSM. So the noise exceeds what the gateway adds.
