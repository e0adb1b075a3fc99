# Two valid payments stopped every replica

**Found by** an independent, model-run test of settlement, on real processes.

**Symptom.** In an upgraded network, a bank paid 2⁶³ − 1 and 1 minor units to an account of an unmigrated bank with a balance of −1, in one batch. Every replica exited with `long overflow`, and again at each start.

**Cause.** A pending credit copy counts toward the payee's incoming total. Reservations checked that this total fits 64 bits. Payments checked only the final balance.

**Fix.** `admitAmount` checks the total for every credit that a later entry makes, and the payment fails with `balance_overflow`.
The condition is exactly that of the exception, so no batch that 0.4.0 executed has another result, no rules version is needed, and a stopped network starts again.

The other sums of execution were read too. Balances, held totals and groups are checked before they change, and daily totals saturate.

**Cost.** None.

**Tests.** `MigrationTest.paymentFailsIfThePayeesPendingCreditsWouldOverflow`. `ExtremeAmountTest` runs random payments, reservations, commits and groups at the limits of 64 bits; 9 of its 30 seeds threw before.
