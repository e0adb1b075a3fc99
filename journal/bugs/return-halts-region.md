# One return stalled a region while a voter lacked its original

**Found by** an independent, model-run test of settlement, on real processes.

**Symptom.** With one of four voters down and another backfilling, each return of an old payment stopped all banks for 8 to 23 s, and replaced correct leaders.

**Cause.** A voter that could not read the original called the request invalid after 2.5 s, and rejected the proposal. It asked for attestations only for IDs.

**Fix.** A check can end as `UNDECIDED`. `INVALID` is left for what every correct voter finds. A voter asks for attestations if a proposed request is undecided, or its returns have taken 100 ms, whatever the cause.
A gap in the history gives the client `CATCHING_UP` at once. An entry that the replica has not executed after 2.5 s still gives `MALFORMED`, since it may not exist.

A leader does not hand over for a missing original. While an archive is down every voter lacks it, and one bank could then rotate the leaders. Followers that have verified the return replace that leader for the omission.

**Cost.** A follower checks a return before it forwards it. Otherwise false returns could fill its quota at the leader for 2.5 s.

**Test.** `UndecidedRequestTest.voterThatLacksTheOriginalVotesByAttestations` and `voterThatLacksTheOriginalRefusesTemporarily`.
