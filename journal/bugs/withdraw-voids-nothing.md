# `proposal withdraw HASH` succeeded without voiding a region's proposal

**Found by** an independent, model-run test of the operator's tools, and one of the guards.

**Symptom.** The withdrawal exited with 0, and the withdrawn replacement then executed.

**Cause.** A withdrawal counts only in its own scope. A hash does not show its scope, and the command assumed the network's.

**Fix.** The command takes the proposal's file, and reads the scope from it. A hash needs `--of-region` or `--of-network`. Letting the network's withdrawal count in every scope would have needed a new rules version.

**Cost.** A bare hash is a usage error.

**Test.** `ProposalCommandsTest.withdrawalTakesTheScopeOfTheProposal`.
