# Payment identity in the gateway, the command line and the TypeScript client

## Problem

The ledger pays a key at most once, but three documented next steps paid twice:

- A look-up showed a claim as a failed payment, and a failure's next step is a new ID.
- A conflict's next step was a new ID, also where the recorded transfer was the same payment from another interface.
- A refusal read as "not paid". Behind a load balancer, the first attempt was still open at another gateway.

## Decisions

**Only a cancellation says "never paid".** A gateway could instead answer every refusal as unknown, but a single gateway would then lose a true answer that 0.3.0's callers rely on.
So the refusal stays, names its scope, and points to the cancellation.

**A status alone is safe to act on.** 200 from `/v1/transfers` means paid, and 200 from `/v1/cancellations` means never paid. A cancelled payment gets 410, because the next step after 422 is a new ID.
A look-up in conflict gets 409, because an old caller would take the other payment's `ok` in a 200 for its own.

**A text is every key that it can mean.** A look-up asks for all of them at once. Taking the first hit would report the CSV row `42` for the `TxId` `042`, so two different payments are a conflict.
32 hexadecimal digits have three readings, and a cancellation has two keys. The first version therefore left the `TxId` reading uncancelled, and now sends two cancellations.

**An unrecorded `TxId` does not always mean unpaid.** A bank may key on UETRs alone, and old releases omitted some `TxId`s. Such a bank cannot cancel, or submit, by a `TxId` alone; the error gives the derived UUID for an explicit decision.
Refusing its look-ups too would have removed `not_recorded` for CSV names from every upgraded bank for ever, so those only carry a note.

## The TypeScript client

It had no general look-up: only one that runs after a failure. So it follows a duplicate or a claim by submitting the same item under the key that the entry names. A recorded key adds no entry, and the answer is that key's entry.

The first design resent each missing key alone. If one key led to a payment and the other to a claim whose file was interrupted, that would have paid again.
Both last keys now share one item, so the ledger's own duplicate check decides.
