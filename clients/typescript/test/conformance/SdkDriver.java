import io.kestrel.client.BankClient;
import io.kestrel.client.Outcome;
import io.kestrel.client.RegionConnection;
import io.kestrel.client.Signer;
import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.crypto.KeyFiles;
import io.kestrel.protocol.transfer.Transfer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;

/** Makes one call of the SDK for each line of standard input, and prints its answer as JSON. */
final class SdkDriver {
  /** The arguments are the genesis file, the region, the key file of bank 1 and the state file. */
  static void main(String[] arguments) throws Exception {
    try (RegionConnection connection =
        RegionConnection.builder(Path.of(arguments[0]), arguments[1])
            .stateFile(Path.of(arguments[3]))
            .open()) {
      Signer signer = Signer.create(KeyFiles.readPrivateKey(Path.of(arguments[2])));
      BankClient bank = connection.openBank(1, 0, signer);
      for (String line = IO.readln(); line != null; line = IO.readln()) {
        String[] fields = line.split(" ");
        BankClient client = bank.withTimeout(Duration.ofSeconds(Long.parseLong(fields[1])));
        IO.println(
            fields[0].equals("submit") ? submitTransfer(client, fields) : readBalance(client));
      }
    }
  }

  private static String submitTransfer(BankClient bank, String[] fields) {
    UUID id = UUID.fromString(fields[2]);
    Transfer transfer = new Transfer(id, 1, 3, Long.parseLong(fields[3]), "EUR", new byte[0]);
    return switch (bank.submit(transfer).join()) {
      case Outcome.Saved(TransferReceipt receipt) -> formatReceipt("saved", receipt);
      case Outcome.Conflict(TransferReceipt receipt) -> formatReceipt("conflict", receipt);
      case Outcome.Refused _ -> "{\"status\": \"refused\"}";
      case Outcome.Unknown _ -> "{\"status\": \"unknown\"}";
    };
  }

  private static String formatReceipt(String status, TransferReceipt receipt) {
    return "{\"status\": \"%s\", \"transfer\": {\"position\": %d, \"result\": \"%s\"}}"
        .formatted(status, receipt.getPosition(), receipt.getResult().getName());
  }

  private static String readBalance(BankClient bank) {
    return bank.getBalance(1)
        .thenApply(
            answer ->
                "{\"ledger_size\": %d, \"stale\": %b, \"age_ms\": %d}"
                    .formatted(
                        answer.checkpoint().size(),
                        answer.freshness().isStale(),
                        answer.freshness().age().toMillis()))
        .exceptionally(_ -> "{}")
        .join();
  }
}
