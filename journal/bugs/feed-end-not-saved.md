# The ledger of an empty feed page was not saved

An independent, model-run test of the verifiers and client stores found it. After an empty `readAvailable` at size 14, a restarted client read size 13.

**Cause.** Only pages with entries waited for the save.

**Fix.** An empty page takes the same path.

**Cost.** One save if the ledger has grown.

**Test.** `SharedStateReadTest.savesTheLedgerOfAnEmptyFeedPage`.
