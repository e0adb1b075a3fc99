package io.kestrel.core.execution.apiadapter;

import io.kestrel.ledger.CommandError;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.command.AccountState;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegistryOperation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Predicts why the operations of a command must not be ordered. It reveals no balance. */
final class OperationChecks {
  private OperationChecks() {}

  static @Nullable CommandError findError(Ledger ledger, Command command) {
    CommandError error = ledger.findOperationError(omitDebtChecks(command));
    error = error != null ? error : ledger.findRemovalConflict(command);
    return error != null ? error : ledger.findSharedKey(command);
  }

  /**
   * Only execution compares a credit limit with the account's debt, or a closing account's balance
   * with 0. Each such comparison thus takes the operators' threshold, and leaves an entry.
   */
  private static Command omitDebtChecks(Command command) {
    List<Operation> operations =
        command.operations().stream().map(OperationChecks::omitDebtCheck).toList();
    return new Command(
        command.scope(),
        command.sequence(),
        command.sequenceCount(),
        command.expiryMillis(),
        command.chainTimeLeadMillis(),
        operations);
  }

  private static Operation omitDebtCheck(Operation operation) {
    return switch (operation) {
      case RegistryOperation.SetCreditLimit change ->
          new RegistryOperation.SetCreditLimit(change.account(), Long.MAX_VALUE);
      case RegistryOperation.SetAccountState change ->
          new RegistryOperation.SetAccountState(change.account(), AccountState.FROZEN);
      default -> operation;
    };
  }
}
