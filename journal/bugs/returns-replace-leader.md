# One bank's large requests of returns replaced correct leaders

**Found by** an independent, model-run reading of the ordering code, and shown on real processes.

**Symptom.** 14 concurrent requests of 1,024 valid returns each caused 13 changes of view in 47 s.

**Cause.** Each return reads its original, but counted as 1 µs of work, and as two keys in the quotas. Voters finished these checks seconds apart.

**Fix.** A request has at most 16 returns. Each counts as 100 µs, and as a request in its bank's quota. A check ends once its request has been dropped.
A batch takes no further return of a bank that has 64 in it. From rules version 5 voters reject a proposal beyond either limit; before that they prepare what a leader of 0.4.0 proposes.

**Cost.** A program that uses the API directly must split larger requests of returns. The SDKs send each return alone.

**Test.** `UndecidedRequestTest.refusesARequestWithTooManyReturns`, `ReadBudgetTest` and two defects of `InvalidProposalTest`.
