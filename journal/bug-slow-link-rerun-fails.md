# A paid file cannot be repeated at 256 kbit/s (open)

**Found by** an independent, model-run test of the fixes for payment files.

**Symptom.** The repeat of a paid file of 2,000 rows ends with `DEADLINE_EXCEEDED`. Files of 200 rows pass, and so does 1 Mbit/s. Nothing is paid twice.

**Cause.** By reading, a look-up has up to 1,024 IDs on any link, and each voter that is asked sends all receipts.

**Fix.** Not tried: size the look-ups by their duration, as `PageSizer` does for statements.

**Test.** `PagedReadTest.findsAPageOfTransfersOnASlowLink` is expected to fail. Its scripted link has 128 kbit/s, since a first form of it passed at 256.
