# Checks of the banks' interfaces before 0.6.0

An independent, model-run test. Its cases came from the user docs, before it read the journal. It ran real processes: a sandbox of three regions of four replicas, and gateways of 0.6.0 and of the real 0.5.0.
All shared four cores of a busy machine. Each payment had its own amount, and the feed decided how often it was paid.

## Found

| pair | result |
| --- | --- |
| spellings, and a liar beside a lagging voter | [Paid twice](bugs/stale-spelling-pays-twice.md). Fixed. |
| a pacs.008's look-up, and an unreachable home | [Held instead of refused](bugs/message-held-in-outage.md). Fixed. |
| a `TxId` in mixed case by 0.5.0, and any other spelling later | Paid twice, without an overlap. [Open](uuid-spellings.md#what-remains); the README now says so. |
| a `TxId` beside another UETR or in mixed case, and an overlapping call | 60 of 289 pairs paid twice, as the README said. It did not say that an overlapping cancellation can succeed beside the payment: 67 of 289. |
| a payment by 0.6.0, and another spelling through a gateway of 0.5.0 | 84 of 289 pairs paid twice, which is the bug of 0.5.0. The changelog now says to upgrade every client. |

## What held

| promise | cases |
| --- | --- |
| A UUID is paid once in every spelling, and a cancellation's answer is true. | All ordered pairs of 17 forms in JSON and pacs.008, of which one is invalid, through two gateways with separate state files. They ran as payment and payment, payment and cancellation in both orders, and reservation and payment. Each was followed by both resends and four look-ups. |
| What 0.5.0 paid is not paid again. | The same pairs with its gateway first. Also 84 payments on its replicas, an upgrade, and then a CSV file, a pacs.008 file, the command line and the gateway. All 84 resends kept their positions. The exceptions were mixed case, and the TypeScript client, which is a known issue. |
| `--uetr-only` is unchanged. | 867 pairs had the same counts of statuses and payments with either gateway. |
| A resend, a pacs.028 and a match agree with a reservation's state, and only a credit has a `ClrSysRef`. | Six forms; open, committed, partly committed, rejected, expired and paid at once; made and answered by either release. Another amount, payee or name was a conflict. |
| A return is made once. | Each form of the payment, with four spellings in the pacs.004 and one `RtrId`. The same return by keys and by position. `TxId`s of 32 zeros, of 32 `f`s, and with the reserved prefix. |
| Under `--uetr-only`, one pacs.004 returns at most one payment. | A name was paid as an ID before the bank chose that policy, and then as a `TxId`. The pacs.004 was sent with and without the UETR, first through a gateway of either release. |
| A resend keeps its status in every time zone. | A pacs.008, a pacs.004, a pacs.002, a pacs.028 and a match, at UTC+14 and UTC−12. |
| Another system's numeric reference changes no resend. | The ledger reached that number between the two calls. One exception: a commit by 0.5.0, resent with a new `MsgId`, is a conflict, since that release recorded no marker. It moves no money. |
| A refused call is never paid, and a client refuses nothing that it has paid. | 15 kinds of call, new, overlapping and resent, with two or four voters paused, from before or at the moment of the calls. A JSON refusal also stopped a waiting pacs.008 with one of its keys. Of overlapping new calls, one sometimes got 504 instead of 503. |
| A move loses and repeats nothing. | 676 payments with a resend in another spelling, during three moves. An idle gateway's first payment after each succeeded. |
| An overload's refusal is true. | The SDK of either release, at up to 200,000 transfers in 5 s. In three runs 7% to 31% were refused. The debit equalled the saved count, the next payment took under 0.1 s, and 1,000 retries were each paid once. |

## Speed of the look-ups

Batches of 500 UUIDs for 6 s, in alternating runs: the gateway of 0.6.0 settled 119,500, 188,000 and 221,000, and that of 0.5.0 settled 191,000, 203,500 and 237,500. Both were new at the first run.
With three regions and 60 callers for 15 s it was 155,000 against 391,500, and 87,500 against 275,000 while the home's replicas were paused periodically. The gateways ran without the optimizing compiler, on shared cores, so this needs a benchmark.

## Not tried

Unmigrated banks and data from before 0.5.0; groups; a crash of a gateway or of a file's run; a refusal of a gateway under overload, which these loads did not reach.
