# Moving a bank

**Problem.** A home changed only with a region's retirement, so a rebuilt region could not get its banks back.
Duplicate marks are computed by the home's voters before ordering. A region that is cut off can certify a request, and have it executed after the bank has moved away,
paid the same ID elsewhere, and moved back.

| option | result |
| --- | --- |
| The old home certifies a last batch, and then hands over | A bank could not leave a region that is down. |
| A late request fails with `wrong_region`, in an entry | That entry records the ID a second time. |
| Requests name a home generation, and execution drops older ones (chosen) | One comparison per request, and none until the first move. |

[The protocol](../docs/durability.md#moving-a-bank) has the rules. Rule 2 is the one that is easy to miss: without it, the keys of a request that will be dropped mark the same keys of its retry.

A voter that has executed the move cannot check a request of the old generation. If it abstained, each move under load could cost the old home a leader timeout.
It therefore skips the request for 2 s, and does not attest. After that it abstains, so a lying leader cannot fill batches with such requests.

**Clients.** Replicas push the number of moves. When f + 1 voters of any open session report a higher one, the SDK asks them for each of its banks' homes.
Acting on `WRONG_REGION` alone would have been simpler, but a region that is down sends none.

A proof of absence holds for one chain's time. A state file that has used two active homes for a bank therefore accepts only [one of the latest home generation](bugs/moved-bank-never-refused.md).

**Tests.** `BankMoveTest` has six moves under 100 calls a second with no refusal and each receipt within 5 s of virtual time. It also has the late batch, with a mutation.
`kestrel simulate --scenario moves` moves banks under all faults; its first 400 seeds pass.
On real processes, a file of a million rows was moved three times while it ran. Every row was paid once, and the audit passed; the pause was not timed.
`RetryAfterMoveTest` isolates rule 2, with a mutation. No Spin model covers moves.
