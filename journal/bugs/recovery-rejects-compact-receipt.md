# `recover` rejected the receipts that banks write by default

**Found by** an independent, model-run test of backup and recovery.

**Symptom.** After five membership changes, `recover inspect --receipt` called a receipt invalid. Without it, the confirmed transfer became void.

**Cause.** The receipt was verified against the genesis alone, and a default receipt omits its configuration proofs once they exceed 4 KB.

**Fix.** Its signers follow from the proofs of the file and of all sources. If those have a gap, they are the voters of that epoch in the audited ledger, and the receipt is verified after the audit.
A receipt beyond the ledger needs no known signers, since it proves nothing and is only reported as lost.

In a second recovery, a receipt of the first network no longer claims a prefix: its checkpoint can cover void entries. The first recovery's prefix counts as proved, so `--unproved drop` cannot cut into it.

**Cost.** The proofs up to the receipt's epoch are verified once.

**Test.** `ReplacedVotersRecoveryTest.acceptsAReceiptWithoutConfigurationProofs` and `rejectsSuchAReceiptWithAForgedSignature`.
