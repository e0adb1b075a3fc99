# Eight banks within their read quotas exhausted a replica's heap

**Found by** an independent, model-run test of the replica's input checks.

**How it showed.** Each queued 4 MiB of `FindTransfers` calls with 16,000 IDs of one byte, and the replica hung.

**Cause.** The quota charged the size on the wire, an eighteenth of the parsed size. Nothing bounded the sum over principals.

**Fix.** `CallMemory` estimates the parsed size, for the quota and for the queue to the replica thread, and bounds the total. Half of the total is reserved for principals that hold little, instead of evicting sessions that other banks may share. A call that ends cancels its waits, which retained it without a charge. Open submissions have a total in bytes too, because a request that repeats one ID counted as one transfer.

**Cost.** A principal can queue 58 look-ups of 1,024 IDs at a replica, instead of 221.

**Test.** `ApiMemoryTest.readQuotaCountsTheParsedSizeOfACall` and `boundsTheUnansweredReadsOfAllPrincipalsAndStillServesASmallOne`.
