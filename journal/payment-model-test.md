# The model test of payments fails on 0.4.0

`PaymentSequenceModelTest`, with its `ModelMachine` and `ModelPayment`, compiles unchanged in a checkout of `72b7c10f`. One run there with the default seed failed under both key policies:

| policy | payment | what 0.4.0 did |
| --- | --- | --- |
| UETR and `TxId` | 10 | It reported a cancelled transaction as never paid, and then answered 200 to its hexadecimal `TxId` as a `transfer_id`. The test stopped at the next absence. |
| UETR alone | 2 | It paid the transaction, and then its hexadecimal `TxId` as a `transfer_id`: the feed had two payments. |

Both are the bug of the [hexadecimal `TxId`](bugs/hexadecimal-txid-paid-twice.md). The test stops at its first violation, so this run does not show that it finds the bugs of routing too. Directed tests cover those.

`IdentityTraffic` cannot know before ordering which corrections the SDK will sign. It permits each possible one, and then requires of each recorded one that its key was added with another amount than the payment's.
