# A paid file cannot be repeated at 256 kbit/s (open)

**Found by** an independent, model-run test of the fixes for payment files.

**Symptom.** The repeat of a paid file of 2,000 rows ends with `DEADLINE_EXCEEDED`. Files of 200 rows pass, and so does 1 Mbit/s. Nothing is paid twice.

**Cause.** A look-up had up to 1,024 IDs on any link, and each voter that is asked sends all receipts. The SDK disconnects a voter that completes no frame for 8 s.

**Partial fix.** `LookupSizer` starts a file's look-ups at 64 IDs, and doubles them while they take little longer than the fastest. Each has its own timeout.
Through a proxy of 256 kbit/s, the repeat of a batch of 1,100 rows with references of 100 bytes failed after 44 s. It now completes in 171 s, on 2 busy cores.

**Cost.** By calculation, four more look-ups until they have their full size.

**What remains.** The repeat of 2,000 such rows was stopped after 240 s, without a result. The SDK's `findTransfers` still sends all its IDs at once, since small pages under its one deadline could time out on a busy cluster.

**Tests.** `LookupSizerTest`. `PagedReadTest.findsAPageOfTransfersOnASlowLink` is expected to fail. Its scripted link has 128 kbit/s, since a first form of it passed at 256.
