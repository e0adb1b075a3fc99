# An unfunded group revealed any account's balance

**Symptom.** In a model-run test, a bank without funds derived another bank's exact balance from four failed groups. A failed reservation revealed the payee's incoming reservations in the same way.

**Cause.** The check for an overflow of the payee's balance came before that of the payer's funds, and a group's entry names the failed leg. Amounts near 2⁶³ thus gave 10 bits per group.

**Fix.** As for payments, every payer's funds come first. A group checks them on net changes that it computes from its legs alone.

**Tests.** `GroupExecutionTest.unfundedGroupRevealsNothingOfAPayeesBalance` and `ReservationTest.unfundedReservationRevealsNothingOfThePayeesReservations`.
