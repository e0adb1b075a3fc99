# `proposal withdraw` succeeded for a command that had executed under rules version 1

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** After an upgrade from 0.1.0, the withdrawal of an executed `auditor add` exited with 0. The auditor kept its access.

**Cause.** Execution finds an executed command by its hash. The state has none for commands of rules version 1, nor for any before the last 4,096 of a scope.

**Fix.** If the state may lack the proposal's hash, the CLI submits the command without signatures instead. A receipt gives `already_executed`; otherwise the error says that this command or another has used the sequence number. For a bare hash, the voters' dry run reads the entries of the last 64 commands of rules version 1, whose positions the state has. A change of execution would have needed a new rules version.

That first fix still accepted the hash of an older command, or of one in a gap of the voter's history. A dry run now passes only if it rules out an execution from its own sequence number on.
`Administrator.checkWithdrawal` sends one with the number of `--sequence`, or else 0. Searching the ledger was rejected, since command entries have no links.
So was a new field in the membership, on which voters of two versions would not agree.

A further independent test found that voters of 0.2.0 acknowledge the dry run without that check. In 0.3.0 an acknowledgement therefore said whether the check was made. Version 0.4.0 runs with no such voter, and dropped that field.
Without it, the withdrawal passes only if no command has executed from its sequence number on.

**Cost.** Withdrawing a proposal that is void and that old exits with 1. After that many commands, a hash needs `--sequence`.

**Test.** `WithdrawalAfterUpgradeTest`.
