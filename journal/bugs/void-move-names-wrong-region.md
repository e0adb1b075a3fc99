# After a void move, `recover adopt` names a region in which the bank cannot pay (open)

**Found by** an independent, model-run test of the operators' tools, in one run with a control.

**Symptom.** A bank moved for the first time, and set its profile's `region` to the new home. A recovery from a backup voided the move. `recover adopt` named that region's successor, where each payment failed with `WRONG_REGION`. Nothing is lost or paid twice.

**Cause.** `adopt` is offline, and maps the profile's region. A client follows a bank's home only if the bank has moved, and in the kept state it has not.

**Fix.** None was tried. The manual has the operators repeat the move, and the error names the home.

**Test.** None.
