package io.kestrel.cli.operator;

import io.kestrel.command.OutputOptions;
import io.kestrel.command.Table;
import io.kestrel.protocol.api.ListRegistry;
import io.kestrel.protocol.api.RegisteredBank;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import picocli.CommandLine.Command;

/** {@code kestrel bank list}. */
@Command(
    name = "list",
    description = "List banks with their suspensions, keys and payment limits.",
    footer = "%nExample:%n  kestrel bank list --profile operator.toml")
final class BankListCommand extends RegistryListing {
  private record KeyRow(int keyId, String publicKey, boolean revoked) {}

  private record LimitRow(String currency, String perTransfer, String perDay) {}

  private record BankRow(
      int bankId,
      String name,
      String homeRegion,
      boolean suspended,
      boolean suspendedByRecovery,
      List<KeyRow> keys,
      List<LimitRow> limits) {
    String formatState() {
      if (suspendedByRecovery) {
        return "suspended by the recovery";
      }
      return suspended ? "suspended" : "active";
    }
  }

  @Override
  void printListing(OperatorSession session, ListRegistry.Builder query, OutputOptions output) {
    List<BankRow> rows =
        session.readRegistry(query).getBanksList().stream()
            .map(BankListCommand::createRow)
            .toList();
    Table banks = new Table("BANK", "NAME", "HOME", "STATE");
    Table keys = new Table("BANK", "KEY ID", "STATE", "PUBLIC KEY");
    Table limits = new Table("BANK", "CURRENCY", "PER TRANSFER", "PER DAY");
    for (BankRow bank : rows) {
      banks.addRow(bank.bankId, bank.name, bank.homeRegion, bank.formatState());
      for (KeyRow key : bank.keys) {
        keys.addRow(bank.bankId, key.keyId, key.revoked ? "revoked" : "valid", key.publicKey);
      }
      for (LimitRow limit : bank.limits) {
        limits.addRow(bank.bankId, limit.currency, limit.perTransfer, limit.perDay);
      }
    }
    output.print(rows, banks + "\n" + keys + "\n" + limits);
  }

  private static BankRow createRow(RegisteredBank bank) {
    List<KeyRow> keys = new ArrayList<>();
    for (RegisteredBank.Key key : bank.getKeysList()) {
      keys.add(
          new KeyRow(
              keys.size(),
              HexFormat.of().formatHex(key.getPublicKey().toByteArray()),
              key.getRevoked()));
    }
    List<LimitRow> limits = new ArrayList<>();
    for (RegisteredBank.Limit limit : bank.getLimitsList()) {
      String currency = limit.getCurrency();
      limits.add(
          new LimitRow(
              currency,
              Limits.formatLimit(limit.getMaxTransferAmount(), currency),
              Limits.formatLimit(limit.getMaxDailyAmount(), currency)));
    }
    return new BankRow(
        bank.getBankId(),
        bank.getName(),
        bank.getHomeRegion(),
        bank.getSuspended(),
        bank.getSuspendedByRecovery(),
        keys,
        limits);
  }
}
