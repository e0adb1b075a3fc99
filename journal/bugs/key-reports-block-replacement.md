# A lying leader blocked its own replacement while another region's clocks were ahead

**Found by** an independent, model-run test with lying replicas on real processes.

**Symptom.** The leader spent its budget for re-keying, and kept ordering `replace_epoch_keys`. It ended no epoch and was never suspected, so its replacement waited for as long as it lied.

**Cause.** Voters predicted a report's result at the newest time of any chain, and execution used the time of the report's own batch. Each copy thus looked like a valid withdrawal, which excuses a leader from ending the epoch, and was then dropped as `rate_limited`.

**Fix.** The pool, the padding rules and `EpochChangeRules` pass the time of their own chain to `Ledger.findCommandError`. Execution is unchanged.

**Cost.** None.

**Repetitions.** The original case failed three times in its set-up, which moves the leader until the liar leads. We got the same failure by pausing the liar for 0.4 s:
it then drains and passes its view on, so the fourth move asks a voter to hand over twice in 30 s. Both rules are documented. Twelve runs without that pause passed.

**Test.** `RateLimitedReportTest`.
