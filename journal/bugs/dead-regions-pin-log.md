# After two regions failed, the others never pruned their logs

**Found by** an independent, model-run test of the core.

**Symptom.** The logs of all healthy regions grew at the network's rate.

**Cause.** A dead region's last batch imported one of another dead region that no survivor had. No cut could order it, and the log was kept from its address.

**Fix.** A pruning appends the unexecuted batches of a stalled chain again, in order of height.

**Cost.** Those batches are written once per pruning, until their region returns or is retired.

**Tests.** `ReplicaLogTest.batchesThatNoCutOrdersDoNotPinTheLog`.
