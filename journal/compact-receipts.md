# Receipts of one transfer and of constant size

A receipt file held its whole request, up to 1,024 transfers, and every configuration proof since the genesis: 141 MB after a year in Frankfurt.
The tests exported single transfers at epochs 0 to 4, and checked only that the expected ID was present.

A range with its proof determines every node that one entry's proof needs, so the client derives that proof without a call.
It still contains the neighbour's leaf hash, as any inclusion proof does.

| option for the size | result |
| --- | --- |
| Verify with the client state | It has only the newest configuration, so yesterday's receipt fails. |
| The configuration in the file, and 32 bytes an epoch at the verifier | A new format, and the exporter lacks the verified configuration of an older receipt. |
| **No proofs in the file, and every configuration at the verifier** | The format stays at version 1. A verification reads one segment of 256 epochs. |

Proofs stay in the file while they fit in 4 KiB, so a young network needs only its genesis. A region that is not in the genesis adds the receipt of its addition.

A retired region's keys may be stolen, and offline nothing tells a forgery from a genuine old receipt. Rejecting both would void every old receipt,
so a verifier that knows of the retirement asks a live region for a consistency proof. Reading the entry was tried first, and failed
in the disaster drill: an operator may read no transfer.

## At 60,000 epochs of 13 voters

Two runs of `EpochCatchUpBenchmark` on 2 busy cores: 651 bytes instead of 139 MB, in a ledger of one entry. The first verification took 29.8 and 30.6 s,
and later ones 11 and 18 ms. The command took 0.76 to 0.98 s without the JVM's start-up cache and 0.58 to 0.83 s with it, six runs each.
For that, the scripted genesis named the `linear` engine, since the command accepts no other kind.
