# A retired region's successor answered and acted in its name

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** `status --region` called a retired, stopped region healthy, and `move leader` changed its successor's leader.

**Cause.** A connection follows a retirement, as banks need, and the polls of a region's voters followed with it.

**Fix.** Those polls fail with `WRONG_REGION`, and name the successor. That covers `status`, `move` and `evidence export`. `member list` fails too.

**Cost.** With a profile that names a retired region, `move leader`, `evidence export` and `member list` need `--region`.

**Test.** `RegionCommandsTest.successorDoesNotAnswerForARetiredRegion`.
