# No new client could start while the last genesis region was down

**Found by** an independent, model-run test of regions.

**Symptom.** With the only genesis region down and two added regions healthy, a client without a state file was refused with `unreachable`. An operator could not retire the lost region either.

**Cause.** A seed's proof of the topology [counted only if it retired every known cluster](only-retired-regions-known.md). That kept the export of receipts working, which endorsements have done since.

**Fix.** The proof also counts once every known cluster is unavailable. Until then the client still prefers their receipt of an addition.
The search for siblings found four more faults:

- A known region that answered but did not commit kept the client from opening its seeds until it refused. It even called an added region `not_found`, which now takes a region that commits.
- A seed that repeated the same valid proofs before a forged one restarted the search's timer, so the client never refused. Only a newer configuration is progress now.
- The client followed at most 16 additions. It now follows each one that the entries list, within the same 32 s.
- After a recovery, the old network's topology entries are provable under the new network's checkpoints. One liar could pass them off as changes of the new network. The SDK and receipt files now ignore entries of the recovered prefix.

`receipt verify` also named such a region as the signer of its own addition. It now names the endorsers.

**Cost.** Such a client's receipt files hold endorsements, and name added signers by their cluster ID.

**Test.** `HomeSearchTest`: `paysAndExportsInAnAddedRegionWhileEveryKnownRegionIsUnavailable` and the three tests after it; `ReceiptExportTest`.
