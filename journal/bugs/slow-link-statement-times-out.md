# A long statement timed out on a link that could carry it

**Found by** an independent, model-run test of the clients on real processes.

**Symptom.** At 1 Mbit/s, `account statement --count 10000` failed after 30 s. In pages of 250, the same entries took 10 s.

**Cause.** As for [a feed](slow-link-feed-never-completes.md): each call asked for all remaining entries, and was repeated at another voter every 500 ms, so copies filled the link.

**Fix.** A statement's pages start at 256 entries. They double while they take under 100 ms longer than the fastest, and halve beyond 300 ms. A rule on the whole duration would have shrunk the pages of a distant client.

**Cost.** A statement of over 256 entries takes up to four more round trips on a fast link.

**Test.** `PagedReadTest.readsALongStatementOnASlowLink`.
