# A suspended bank's settled transfers were refused in large batches

An independent, model-run test of the clients found it. A standby gateway repeated 28,672 settled transfers of a suspended bank, and reported many as refused. Small batches were saved.

**Cause.** A refusal waited at most 750 ms for its look-up, and the look-ups of one bank run in sequence.

**Fix.** A suspended bank's home is healthy, so its look-ups are repeated until they are answered or the submission's deadline passes. In an outage the limit stays, since refusals are promised within seconds.

**Cost.** Such refusals take as long as their look-ups.

**Test.** `ResubmissionTest.looksUpTheIdOfASuspendedBankHoweverSlowTheVotersAre`.
