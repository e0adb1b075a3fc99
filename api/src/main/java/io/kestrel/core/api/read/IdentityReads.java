package io.kestrel.core.api.read;

import io.kestrel.core.api.call.Call;
import io.kestrel.core.api.call.ExecutedState;
import io.kestrel.core.api.call.LedgerLookups;
import io.kestrel.core.api.session.Permissions;
import io.kestrel.ledger.Bank;
import io.kestrel.protocol.receipt.IdentityStatement;

/** Signs a bank's migration and key policy. */
public record IdentityReads(ExecutedState state, StatementReads statements) {
  public void getIdentity(Call call, Permissions permissions) {
    int bankId = call.getFrame().getGetIdentity().getBankId();
    permissions.requireBankReader(bankId);
    Bank bank = LedgerLookups.requireBank(state.getLedger(), bankId);
    // A migration sets both positions, and an admission only the first.
    boolean startedMigrated = bank.hasStartedMigrated();
    statements.replySigned(
        call,
        new IdentityStatement(
            state.getClusterId(),
            state.getEpoch(),
            bankId,
            call.getFrame().getMinSize(),
            startedMigrated ? 0 : bank.migrationPosition(),
            bank.keyPolicy(),
            state.getLedger().getRules().version()));
  }
}
