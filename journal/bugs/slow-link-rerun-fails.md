# A paid file cannot be repeated at 256 kbit/s

**Found by** an independent, model-run test of the fixes for payment files.

**Symptom.** The repeat of a paid file of 2,000 rows ends with `DEADLINE_EXCEEDED`. Files of 200 rows pass, and so does 1 Mbit/s. Nothing is paid twice.

**Cause.** A look-up had up to 1,024 IDs on any link, and each voter that is asked sends all receipts. The SDK disconnects a voter that completes no frame for 8 s.

**Partial fix.** `LookupSizer` starts a file's look-ups at 64 IDs, and doubles them while they take little longer than the fastest. Each has its own timeout.
Through a proxy of 256 kbit/s, the repeat of a batch of 1,100 rows with references of 100 bytes failed after 44 s. It now completes in 171 s, on 2 busy cores.

**Cost.** By calculation, four more look-ups until they have their full size.

**Fix.** An absence needs f + 1 voters, but an entry only one. `KeyReader` polls with `max_entry_count` 16, so new IDs still take one round trip. One voter sends the remaining entries in pages that fit the link.
If it omits some, the next poll has no limit.

The first version kept the failover timeout of 500 ms. At 128 kbit/s several voters then sent each page, and the call missed its deadline of 30 s. The timeout now grows by twice the poll's duration.

**Cost.** By calculation, 1,024 paid IDs take seven round trips within the region instead of one, and a half to a quarter of the bytes. `LookupSizer` stays, since it gives a still slower link a deadline for each part.

**Tests.** `LookupSizerTest`, `PagedReadTest.findsAPageOfTransfersOnASlowLink` and `findsTheTransfersThatAVoterOmitsFromItsPages`. The run through a real proxy was not repeated.
