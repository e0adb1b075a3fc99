package io.kestrel.cli.operator;

import io.kestrel.command.Amounts;
import io.kestrel.command.CommandFailure;
import io.kestrel.command.PublicKeyConverter;
import io.kestrel.paymentfiles.migration.BankMigrateCommand;
import io.kestrel.protocol.api.ListRegistry;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.crypto.PublicKey;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code kestrel bank}. */
@Command(
    name = "bank",
    description = "List, admit, move, suspend and limit banks, and manage their keys and accounts.",
    subcommands = {
      BankListCommand.class,
      AccountListCommand.class,
      BankCommand.Admit.class,
      BankCommand.Suspend.class,
      BankCommand.Resume.class,
      BankCommand.Move.class,
      BankCommand.Limit.class,
      BankCommand.AddKey.class,
      BankCommand.RevokeKey.class,
      OpenAccountsCommand.class,
      CreditLimitCommand.class,
      BankMigrateCommand.class,
      AccountStateCommand.Freeze.class,
      AccountStateCommand.Unfreeze.class,
      AccountStateCommand.Close.class
    })
public final class BankCommand {
  @Command(
      name = "admit",
      description = "Admit a bank. Its first key gets key ID 0.",
      footer =
          "%nExample:%n  kestrel bank admit 7 --name acme --home lagos --key KEY --profile"
              + " operator.toml")
  static final class Admit extends BankChange {
    @Option(
        names = "--name",
        required = true,
        paramLabel = "NAME",
        description = "The bank's name.")
    private String name;

    @Option(
        names = "--home",
        required = true,
        paramLabel = "REGION",
        description = "The region that orders its transfers.")
    private String homeRegion;

    @Option(
        names = "--key",
        required = true,
        paramLabel = "PUBLIC_KEY",
        converter = PublicKeyConverter.class,
        description = "The bank's public key.")
    private PublicKey key;

    @Override
    Operation createOperation(OperatorSession session) {
      return new RegistryOperation.AdmitBank(bankId, name, session.getClusterId(homeRegion), key);
    }
  }

  @Command(
      name = "suspend",
      description = "Stop a bank's own transfers. It still receives transfers and reads.",
      footer = "%nExample:%n  kestrel bank suspend 7 --profile operator.toml")
  static final class Suspend extends BankChange {
    @Override
    Operation createOperation(OperatorSession session) {
      return new RegistryOperation.SuspendBank(bankId);
    }
  }

  @Command(
      name = "resume",
      description = "End a bank's suspension.",
      footer = "%nExample:%n  kestrel bank resume 7 --profile operator.toml")
  static final class Resume extends BankChange {
    @Override
    Operation createOperation(OperatorSession session) {
      return new RegistryOperation.ResumeBank(bankId);
    }
  }

  @Command(
      name = "move",
      description = "Change a bank's home region. Its clients follow by themselves.",
      footer = "%nExample:%n  kestrel bank move 7 --home lagos --profile operator.toml")
  static final class Move extends BankChange {
    private static final long STATUS_TIMEOUT_SECONDS = 5;

    @Option(
        names = "--home",
        required = true,
        paramLabel = "REGION",
        description = "The region that orders its transfers from now on.")
    private String homeRegion;

    @Option(
        names = "--allow-backfill",
        description = "Move even if the new home lacks IDs, so that the bank must wait for them.")
    private boolean allowsBackfill;

    @Override
    Operation createOperation(OperatorSession session) {
      int clusterId = session.getClusterId(homeRegion);
      if (!allowsBackfill && isNewHomeIndexing()) {
        throw new CommandFailure(
            "region %s is still fetching skipped entries, so bankId=%d could not pay there; wait with 'kestrel status --wait', or add --allow-backfill"
                .formatted(homeRegion, bankId));
      }
      return new RegistryOperation.MoveBank(bankId, clusterId);
    }

    @Override
    boolean allowsIncompleteHistory() {
      return allowsBackfill;
    }

    /** A region that this machine cannot reach does not prevent the move. */
    private boolean isNewHomeIndexing() {
      try (RegionSessions sessions = new RegionSessions(options.readProfile(), options.timeout)) {
        return options.timeout.await(
            sessions
                .getOperator(homeRegion)
                .getStatus()
                .orTimeout(STATUS_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .handle(
                    (reports, failure) ->
                        failure == null
                            && RegionStatus.summarize(homeRegion, reports).isIndexingHistory()));
      }
    }
  }

  @Command(
      name = "limit",
      description = "Cap what a bank pays in one currency. It replaces both earlier caps.",
      footer = {
        "%nExample:",
        "  kestrel bank limit 7 --currency EUR --per-transfer 50000.00 --per-day unlimited \\",
        "    --profile operator.toml"
      })
  static final class Limit extends BankChange {
    @Option(
        names = "--currency",
        required = true,
        paramLabel = "CODE",
        description = "An ISO 4217 code.")
    private String currency;

    @Option(
        names = "--per-transfer",
        required = true,
        paramLabel = "AMOUNT",
        description = "The largest transfer, or 'unlimited'.")
    private String maxTransferAmount;

    @Option(
        names = "--per-day",
        required = true,
        paramLabel = "AMOUNT",
        description = "The largest total of a UTC day, or 'unlimited'.")
    private String maxDailyAmount;

    @Override
    Operation createOperation(OperatorSession session) {
      if (!Amounts.isKnownCurrency(currency) && !isCurrencyInUse(session)) {
        Amounts.requireDecimalCount(currency);
      }
      return new RegistryOperation.LimitBank(
          bankId,
          currency,
          Limits.parseLimit(maxTransferAmount, currency),
          Limits.parseLimit(maxDailyAmount, currency));
    }

    /** The ledger accepts any code, and operators must be able to stop a bank's use of each. */
    private boolean isCurrencyInUse(OperatorSession session) {
      return session
          .readRegistry(ListRegistry.newBuilder().setBankId(bankId).setAccounts(true))
          .getAccountsList()
          .stream()
          .anyMatch(account -> account.getCurrency().equals(currency));
    }
  }

  @Command(
      name = "add-key",
      description = "Register a further key under the bank's next key ID.",
      footer = "%nExample:%n  kestrel bank add-key 7 --key KEY --profile operator.toml")
  static final class AddKey extends BankChange {
    @Option(
        names = "--key",
        required = true,
        paramLabel = "PUBLIC_KEY",
        converter = PublicKeyConverter.class,
        description = "The new public key.")
    private PublicKey key;

    @Override
    Operation createOperation(OperatorSession session) {
      return new RegistryOperation.AddBankKey(bankId, key);
    }
  }

  @Command(
      name = "revoke-key",
      description = "Revoke a key permanently. Its transfers fail from this command's position on.",
      footer = "%nExample:%n  kestrel bank revoke-key 7 --key-id 0 --profile operator.toml")
  static final class RevokeKey extends BankChange {
    @Option(
        names = "--key-id",
        required = true,
        paramLabel = "ID",
        description = "The key's index in the order of registration.")
    private int keyId;

    @Override
    Operation createOperation(OperatorSession session) {
      return new RegistryOperation.RevokeBankKey(bankId, keyId);
    }
  }
}
