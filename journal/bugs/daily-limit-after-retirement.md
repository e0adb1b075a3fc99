# A moved bank's daily limit did not reset

**Symptom.** A bank paid while its home's clocks were a year ahead. After that region's retirement, its daily total never reset.

**Cause.** The total kept the latest day that it had seen.

**Options.** Resetting on any other day gives a second allowance at each move near midnight. Correcting the day at the next payment counts an old total against that payment's day.

**Fix.** Under rules version 4, a retirement moves each later day of its banks' totals to the current day, and keeps the amounts. The activation does so for banks that moved before.
If that command's own region has fast clocks, the next payment moves the total to tomorrow, so it resets within two days.

**Tests.** `MovedBankLimitTest`, which also shows the failure under rules version 3.
