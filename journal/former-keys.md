# One check of a bank's earlier history

**Problem.** Three wrong answers had one cause: the SDK and the TypeScript client sent keys as given, and only the command line and the gateway consulted what a bank had paid before 0.4.0.
Each case had its own look-up, under its own condition.

| case | earlier look-up | its condition |
| --- | --- | --- |
| [A UUID that 0.1.0 hashed as a name](bugs/first-release-uuid-without-hyphens.md) | command line and gateway | a genesis of rules 1 |
| [An old `TxId` beside a new UETR](bugs/uetr-only-resend-of-old-txid.md) | command line and gateway | a verified identity |
| [An interrupted claim](bugs/interrupted-claim-burns-payment.md) | Java SDK | one voter's hint |

**Rule.** A *former key* is one under which an earlier release may have paid a transfer, and which the transfer does not record: its UUID's name key, and a `TxId` that `UETR_ONLY` omits.
Unless the bank started migrated, a client decides all keys and former keys of a transfer that has more than one, before it first sends it. A failure or cancellation never hides money that moved under a former key: that is a conflict.

Each client has this once, below every interface: `HistoryCheck` with `FormerKeys`, and `history.ts`. Look-ups use the same former keys.

## Who decides that a bank has no history

The hint was inverted. It used to turn the check on, so one liar could omit it. Now only f + 1 voters can turn it off, or for the SDK a genesis of rules 4. A liar can only cause needless look-ups.
A replica of 0.3.0 sends no hint, which is the safe answer too.

## Options

| option | result |
| --- | --- |
| The voters mark former keys too. | Rejected by argument. It needs a third mark in every batch, and a SHA-256 per ID on the ordering thread. A reused `TxId` is not in the request at all. |
| The migration records each former key's alias. | Impossible: the name key is a hash of the UUID. |
| The name key as the alternate ID, without a read | It takes the place of the `TxId`, and makes 3 in 8 plain transfers of an old bank extended ones, with a credit copy for each unmigrated payee. |
| The SDK reads the key policy itself. | A new bank would read its identity before each transfer with two keys, until it has a policy. It also cannot tell a `TxId` from another alternate ID. |
| **A look-up in the client, and a policy that the caller states** | A caller that forgets `withKeyPolicy` gets a conflict for a reused `TxId`, and never a second payment. |

## Cost

A bank of a new network pays nothing. A new bank of an upgraded network asks f more voters, once per connection.
A bank with a history pays one read within its region before each request, since 3 in 8 random UUIDs begin with a letter.

## What went wrong on the way

The SDK's fast path for a receipt that matches its request exactly bypassed the rule: a repeated cancellation was "cancelled" beside a paid `TxId`. The new simulator test found that.

## What no client can know

A program that omits the `TxId` itself has said that the payment is new. A program that speaks the API directly must do the look-ups of docs/api.md.
