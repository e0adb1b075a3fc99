# Pacing by CPU pressure

**Problem.** Rounds of batches took 14 of 23 cores at 40,000 transfers/s. The pacer lengthened the interval only once agreements were slow, and a mode for idle cores spent every saving on redundant work.

**Decision.** The interval is proportional to the median of the voters' waits for a core, between 20 and 100 ms. The mode for idle cores is deleted, and acceptance by votes is a setting.
