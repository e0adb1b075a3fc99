# A directory store stayed unusable after its hung mount was replaced

**Found by** an independent, model-run test of the timeout for directory archives.

**Symptom.** After a hang of under three minutes and `umount -l`, every voter kept reporting "has not responded to earlier calls".

**Cause.** With eight calls blocked, the store made no further one. Calls on a detached mount never end.

**Fix.** It still makes one call after 10 s, and then at doubling intervals of up to 640 s. A success forgets the blocked calls. The same limit applies to each object, or one that hangs in a responsive store would take a thread at every read.

**Cost.** A store that hangs for good keeps one more thread for each of those calls, about 130 a day.

**Test.** `TimeLimitedObjectStoreTest.storeWorksAgainAlthoughItsEarlierCallsStayBlocked`.
