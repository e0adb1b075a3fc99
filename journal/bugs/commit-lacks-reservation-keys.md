# A commit's camt entry lacked its reservation's alternate ID

**Found by** reading the code of the account reports.

**Symptom.** The entry had no `ALTERNATE_ID`, and showed a hash as a UETR for 1 in 64 reservations with only a `TxId`.

**Cause.** A commit holds only the position and the ID of its reservation.

**Fix.** Statements and notifications read the reservation, and show its keys.

**Cost.** One read within the region for each commit, 32 at a time. A gateway's camt.054 needs none while its feed retains the reservation.

**Test.** `Iso20022Test.notificationOfACommitShowsBothKeysOfItsReservation`.
