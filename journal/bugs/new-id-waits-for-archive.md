# New payments depended on the archive

**Found by** reading, as noted in [archiving](../archive.md).

**Symptom.** A new ID that matched the filter of an archived run got no outcome while no archive was reachable. By calculation, that was 0.6% of new IDs after a year.

**Cause.** The run's filter, which is certified and stays in the page cache, matches once in 2,500 times. Only a block in the archive could refute a match.

**Fix.** Each archived run has a second filter with another salt on the disk, of which a look-up reads one line after a match. A replica builds it before it drops the run's blocks. A joiner copies it from f + 1 voters that agree, but only while its last cut is under a minute old, since the voters of a stale ledger may all have left. Otherwise, and after an upgrade or under earlier rules, it builds it from the archive. Damage deletes the file, and never hides an ID.

**What remains.** Both filters match once in 6 million times per run: 2.4 in a million new IDs after a year, by calculation. Only storing every key would end that, which is what the archive avoids. Taking a match for a new ID would pay old ones again, and a third filter would only lower the rate.

**Cost.** 2.6 bytes of disk per archived key, which a joiner copies after it is complete.

**Test.** `ArchivedFilterMatchTest`. Its `newIdThatMatchesBothFiltersIsPaid` is an expected failure for what remains.
