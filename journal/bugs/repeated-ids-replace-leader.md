# One bank's repeated IDs replaced a correct leader

**Found by** a calculation in the design of the [ID runs](../id-runs.md), and shown in the simulator.

**Symptom.** The quorum needed two voters whose runs were on their peers. A bank sent requests that each had one new ID and many old ones. The leader checked them at once, the two voters needed longer than its timeout, and it was replaced.

**Cause.** A voter reads a block for each marked key. Nothing limited those reads in a batch.

**A first attempt** limited each batch to 512 old keys of a bank. Each batch then met its timeout, but the followers replaced the leader for being persistently slow.

**Fix.** `ReadBudget` takes no further old keys of a bank once a batch has 256, and then none for 1 ms per key [if the quorum needs a slow voter](resend-refuses-new-payments.md). A key is old if a certified run has it, so the retries after a failover are free.
Followers derive an upper bound of that delay from the marks, and do not take it for censorship. A request with over 2,560 old keys and links is refused.

**Cost.** A batch has about one large request with old IDs of each bank. While the quorum needs a voter with remote runs, a bank records new IDs beside at most 1,000 old ones a second, and further requests can expire. A request with old IDs alone enters no batch, and has no limit.

**Test.** `ReadBudgetTest.repeatedOldIdsReplaceNoLeader`.
