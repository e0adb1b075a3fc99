# A key whose revocation a recovery lost paid again

**Found by** an independent, model-run review of the manual's warnings.

**Symptom.** A key was revoked after the last entry that a recovery kept. It paid in the new network until the operators repeated the revocation. The same held for suspensions, freezes and limits.

**Cause.** The new network started from the kept state, and accepted payments at once. Only the order of the manual's steps guarded it.

**Fix.** A recovery under rules version 5 suspends every bank, and `kestrel recover resume` ends those suspensions. They are a state of their own, so that command does not undo a suspension that was kept or repeated.
`inspect` and `prepare` name the void commands that a source still shows.

Listing the lost commands in the signed recovery was rejected. It is an option that an operator can forget, and the lost regions may have held commands that no source shows.

**Cost.** One more step, which scripts for 0.4.0 lack: their banks get `BANK_SUSPENDED`. A network that 0.4.0 recovered has rules version 4 in its genesis, and replays as before.

**Test.** `RecoveredBankTest.keyWhoseRevocationWasLostPaysNothing` and `resumesOnlyTheBanksThatNoCommandHasSuspended`.
