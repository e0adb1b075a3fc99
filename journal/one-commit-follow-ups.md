# A reservation, an answer and a return in one commit each

## Problem

On an idle network with emulated delays, a pacs.008 from Sydney took 337 ms. Its reservation took 674 ms, the acceptance 740 ms, and a return 1,690 ms.
A [current read](current-reads.md) waits for a new batch to commit, so it costs as much as a transfer. Counted from the code, these waits ran in sequence:

| message | before | now |
| --- | --- | --- |
| reservation | the commit; a read of its end | the commit |
| pacs.002 by UETR | a read of the original; the [binding](bugs/follow-up-resend-finds-other-original.md); the commit | the commit |
| pacs.002 by `TxId` | the same, and five more reads | the commit |
| first pacs.004 by UETR | the original; the binding; the return's ID; the earlier returns; the return | the return, beside its binding |
| `returnTransfer` | the earlier returns; for a later one its ID; the return | the return |
| the start of a file with payments | the head; the identity; the directory | one shared read |

## Reads

An entry never changes, so only an absence needs a current ledger. `RegionalReader` reads under one voter's checkpoint, and a miss falls back to the current read.
A reservation that the run itself has made was open during the call, so `ACSP` needs no read. The run's number has 12 bits, which would let one resend in 4,096 pass for new, so the deadline must be this run's too.

A return states its index, and one that builds on an old ledger fails for good with `return_conflict`. One voter's checkpoint would let any lagging voter cause that between two processes of a bank.
The SDK takes the largest checkpoint of a quorum, which includes a signer of every receipt. A liar can still cause the conflict, if the others of that quorum all lag at that moment. No money moves then.

## Bindings

| option | result |
| --- | --- |
| Omit the binding when the message has a UETR | A UETR is the same on every route. After the BIC has moved to a bank that paid it too, a resend acts on both payments. |
| Omit it, and treat each execution like an unbound one of 0.4.0 | After any change of the directory, that holds every answer whose `TxId` another bank has used, which stops banks whose `TxId`s are counters. |
| Put the binding into the execution's file hash, and search all banks for it | Each answer costs a look-up per bank at f + 2 voters, and a delayed first execution is not found. |
| **An answer: its ID is the binding's key** | Atomic, and no search. A reservation ends once under any ID, so nothing depends on the old one. The file hash has the payer's agent, for resends in other words. |
| The same for a return | A resend that names its original in another way has another key, and would be paid again. Returns keep their IDs. |
| A return: send it together with its binding | Two requests are not atomic. A delayed pair and a resend after the BIC's move would both pay. |
| **The same, for the only payment with these identifiers, and a later payment's return first cancels that ID** | The cancellation either excludes the delayed return or shows it. The entry's hash of the agents limits this to agents that have really moved. |

The old path, a binding and then the execution, remains for everything uncertain: a recorded binding, as for each transaction of 0.5.0; an identifier that a resend added, or that was passed as an ID; a foreign reference;
an early date; an answer to a payment that is no reservation; an answer by a `TxId` that another bank used before the directory's last change; and a return whose identifiers two banks have used, or that names neither a position nor the agents as its payment did.
No key leads from a reservation to a failed answer, so that one binds its agent afterwards, before the reply.

**Cost.** After an agent has moved, and both banks have paid the same identifiers, a return to the new bank cancels its own `RtrId` for the old bank's payment. A return by UETR now searches all banks within the region, as one by `TxId` did, and so is pending while that region still indexes other banks' IDs.

## Tests

`RoundTripTest` counts the confirmations of current reads, which must be none, and delays all submissions until the expected number is signed. It also delays a follow-up across a move of its agent.
The times above were not measured again.
