package io.kestrel.cli.operator;

import io.kestrel.protocol.command.AccountState;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegistryOperation;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands of {@code kestrel bank} that change which movements an account allows. */
abstract class AccountStateCommand extends GovernanceCommand {
  @Parameters(paramLabel = "ACCOUNT", description = "The account's number.")
  private long account;

  abstract AccountState getState();

  @Override
  final Operation createOperation(OperatorSession session) {
    return new RegistryOperation.SetAccountState(account, getState());
  }

  @Command(
      name = "freeze-account",
      description = "Stop an account's debits, credits or both. It replaces an earlier freeze.",
      footer = "%nExample:%n  kestrel bank freeze-account 7001 --debits --profile operator.toml")
  static final class Freeze extends AccountStateCommand {
    @Option(names = "--debits", description = "Stop debits. Default: debits and credits.")
    private boolean freezesDebits;

    @Option(names = "--credits", description = "Stop credits.")
    private boolean freezesCredits;

    @Override
    AccountState getState() {
      if (freezesDebits == freezesCredits) {
        return AccountState.FROZEN;
      }
      return freezesDebits ? AccountState.DEBITS_FROZEN : AccountState.CREDITS_FROZEN;
    }
  }

  @Command(
      name = "unfreeze-account",
      description = "Allow an account's debits and credits again.",
      footer = "%nExample:%n  kestrel bank unfreeze-account 7001 --profile operator.toml")
  static final class Unfreeze extends AccountStateCommand {
    @Override
    AccountState getState() {
      return AccountState.OPEN;
    }
  }

  @Command(
      name = "close-account",
      description = "Permanently close an account that has no balance and no open reservation.",
      footer = "%nExample:%n  kestrel bank close-account 7001 --profile operator.toml")
  static final class Close extends AccountStateCommand {
    @Override
    AccountState getState() {
      return AccountState.CLOSED;
    }
  }
}
