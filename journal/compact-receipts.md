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
