# `transfer submit` ended without an outcome on a busy machine

A conformance scenario found it: with `--json` in an outage, the command printed only "no answer within timeout". So did 18 of 18 concurrent commands on 3 cores, and one that was paused across its deadline.

**Cause.** The command had a timer of its own, 1 s longer than the submission's. It fired first whenever the connection's thread was that late.

**Fix.** The command waits for the submission, which has its own deadline. All 18 then printed an outcome. There is no cost.

**Test.** `conformance.test.ts`: "a command that is paused across its deadline still prints its outcome".
