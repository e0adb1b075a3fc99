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

**An unrecorded `TxId` does not always mean unpaid.** A bank may key on UETRs alone, and old releases omitted some `TxId`s. Such a bank cannot cancel, or submit, by an unrecorded `TxId` alone; the error gives the derived UUID for an explicit decision.
The first version exempted a name in a submission, although it also means that `TxId`, and refused even recorded keys. An independent, model-run test paid twice through the first, and reported the second.
Refusing its look-ups too would have removed `not_recorded` for CSV names from every upgraded bank for ever, so those only carry a note.

## The TypeScript client

It had no general look-up: only one that runs after a failure. So the first design followed every duplicate and claim by submitting the same item under the key that the entry names.
That is right for a duplicate, whose key is provably recorded. But the key of a claim may be unrecorded, so the client had to stop early wherever a request was unsafe.

`sdk-parity.test.ts` sends 1,200 seeded operations through this client and through the SDK. It found at least seven sequences, all with claims, in which the two showed different entries for a conflict.
In one, this client showed a cancellation although another key had been paid. It now looks a claimed key up, as the SDK does.

The same test found that the gateway answered `id_unusable` with 503, so a caller that follows the documentation would have repeated it for ever.
