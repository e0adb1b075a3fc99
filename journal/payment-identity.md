# One outcome under all of a payment's keys

**Problem.** In 0.3.0 only payment files knew that a UETR and a `TxId` name one payment. They recorded that with transfers of 0 XXX, which the SDK's look-up returned as failed payments.
A user who then took the documented next step, a new ID, paid twice. A refusal also could not say that no other machine would pay.

**Decision.** The voters mark each of a transfer's two keys. `PaymentResolver` is the one function from entries to an outcome, for submissions, cancellations and look-ups.

## Who enforces a bank's migration

| option | result |
| --- | --- |
| Execution drops an old request after the migration, and the voters forget its IDs. | Rejected by argument. The next batch may be certified before that drop, with one of those IDs marked. Its duplicate entry would name a key that never gets an entry. |
| The voters take no old request after a migration in their own chain. | Chosen. It costs one map of certified, unexecuted migrations. The bank's requests wait for one commit. |

A voter abstains on a wrong version instead of rejecting the batch, since it may not have executed the migration yet.

The refusal of an old request is `PERMISSION_DENIED`. Clients of 0.3.0 treat an unknown code as transient. On an upgraded sandbox, 0.3.0's command line then reported a new ID as refused,
and an ID from before the migration as saved, each after the request's lifetime of 10 s. For a cancelled ID it could not decode the entry, and reported unknown.

## How the SDK learns the version

A verified read before the first transfer would add a freshness check to every new process. One voter's hint rides on the existing admission check instead. A false hint only gets the request refused by f + 1 voters,
and its transfers are signed again. `NOT_MIGRATED` reaches the application only from f + 1 voters.

The first campaign of `identity` failed 4 of 120 seeds. An unmigrated bank's extended transfer that shared a key with another submission could not be refused, and was retried until its deadline.
It is now unknown at once, with that cause. Seeds 1 to 2,000 then passed, once the simulator's expected balances counted a copied credit only once.

## The comparison

- **Two UETRs.** The first rule was "equal alternate IDs with different IDs". It misses a second UETR that is later sent alone, so the rule covers every entry on the path. It also took `--id PAY-1`, whose
  alternate key is that text as a `TxId`, for a second UETR. A UUID's version bits cannot tell, since 1 in 64 hashes has them. The transfer has a flag, `hasDerivedId`.
- **Two UETRs that resends add.** If the first entry has only a `TxId`, neither resend's path has the other's entry, so both got its outcome. A reader cannot find the other without a search of the feed, and a client's
  own record would be a new claim.
  - *First attempt.* The first such duplicate recorded one key that is derived from the `TxId`, and the voters marked every later UETR as a conflict. Two tests of payment files failed: voters compare no content,
    so a recurring payment that reused the `TxId` took that key, and the true resend was then a conflict. A key over the content fails too, since details that only one side has make no difference.
  - *Chosen.* The voters only number these duplicates, and each records a link key with its number. The reader fetches the earlier ones and compares them. An entry still has at most two keys.
    A transfer with a UETR costs a third look-up, and 15 more if a first link exists. Links have their own namespace: a bank that could record link 1 before link 0 would make voters disagree.
  - After 16 links every further UETR is a conflict, which shows the payment. A UETR that an earlier release added by a claim gets its link from [`bank migrate`](bugs/claimed-uetr-has-no-link.md).
    If an earlier release's file made the payment, two resends with different details do not exclude each other: only a payment file can tell which one matches, and it reports the other as the conflict.
- **A cancellation** with content stores [a digest of it](bugs/cancellation-links-uetr-to-other-payment.md).
- **A look-up of a key that was in a conflict** does not return the first entry. An unpaid recurring payment would look settled. `findTransfer` gives the duplicate entry, and `findOutcomes` the conflict.
- **Saved needs an entry for every key.** After an expiry, one key may lead to an equal payment while the other is absent. Reporting that as saved would leave the other key payable, so the transfer is sent again.
- **No new variant of `Outcome`.** It is sealed, and switches written for 0.3.0 must compile. A cancelled payment is saved with the result `CANCELLED`.

## Old claims

`alias/ID` is followed like a duplicate. A run that stopped between its claim and its payment left a target that is still payable, so a submission or cancellation of the claimed key is repeated under that target.
A transfer that has both keys would close a cycle, so it is [sent without the claimed one](former-keys.md). Earlier releases paid under a UETR whose `TxId` belonged to another payment, so a settled file payment of theirs is never "keys of two payments".

## Following costs few reads

A resend under a key that only a duplicate has needs a further entry. One call for each would exceed a bank's 2,000 reads a second on a large file, so `PaymentFollower` has one look-up per bank at a time, for up to 512 submissions.

## A CSV `id` and a `TxId` stay different identifiers

One text as a row's `id` and as a `TxId` is two payments, unless it [spells a UUID](uuid-spellings.md). A row's alternate ID is free, so it could carry the `TxId`'s key, as `--id` does. That was rejected:

- **It would lose payments.** The two come from different systems of a bank, and both are often counters. Row `1001` and `TxId` `1001` with equal accounts and amount would be one payment, and the second would be reported as settled without moving money. With other content, the conflict would use up a UETR.
- **It cannot be exact.** An `id` ignores letter case and leading zeros, and a `TxId` does not. The rows `pay-1` and `PAY-1` are one payment, which would have to be the `TxId`s `pay-1` and `PAY-1`, which are two. The derivations cannot change, since old files must still collide.
- **It would change old answers.** Where a release paid both, repeating either paid file would become a conflict, "keys of two payments". Repeating any other old CSV file would add a duplicate entry for each row.

A text as `--id` or `transfer_id` has no stated kind, so it takes both keys, and a look-up tries both. Each identifier is therefore the same key in every interface that can state it.
