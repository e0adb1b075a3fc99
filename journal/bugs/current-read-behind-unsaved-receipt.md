# A current read could be shorter than a receipt of another process

**Found by** an independent, model-run reading of the SDK.

**Symptom.** A process that cannot save the state file, as while another holds its lock, keeps a receipt's ledger size in the `.sent` file. Another process of that
state file, connected to voters that had executed less, then returned a shorter ledger as current.

**Cause.** Only stale reads checked that size. A current read covers the receipts of its own home, but processes of one state file can use different regions.

**Fix.** Each round of reads takes the size at its start, and accepts no shorter ledger. If the `.sent` files are unreadable or damaged too, current reads go on without it.

**Cost.** One look-up in the `.sent` files per round. A process reads up to 8 MiB of them for its first.

**Tests.** `SharedStateReadTest.readsNothingBehindAReceiptOfAnotherProcess`.
