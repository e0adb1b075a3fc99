import io.kestrel.client.BankClient;
import io.kestrel.client.Feed;
import io.kestrel.client.Outcome;
import io.kestrel.client.RegionConnection;
import io.kestrel.client.Signer;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.state.ClientState;
import io.kestrel.client.state.ClientStateStore;
import io.kestrel.client.state.StateFile;
import io.kestrel.protocol.crypto.KeyFiles;
import io.kestrel.protocol.transfer.Transfer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;

/** Makes one call of the SDK for each line of standard input, and prints its answer as JSON. */
final class SdkDriver {
  /** A store with only the two abstract methods. */
  private record CustomStore(StateFile file) implements ClientStateStore {
    @Override
    public ClientState load() throws IOException {
      return file.load();
    }

    @Override
    public void save(ClientState state) throws IOException {
      file.save(state);
    }
  }

  /**
   * The arguments are the genesis file, the region, the key file of bank 1, the state file, and its
   * store: "file" or "custom".
   */
  static void main(String[] arguments) throws Exception {
    StateFile file = new StateFile(Path.of(arguments[3]));
    try (RegionConnection connection =
        RegionConnection.builder(Path.of(arguments[0]), arguments[1])
            .stateStore(arguments[4].equals("custom") ? new CustomStore(file) : file)
            .open()) {
      Signer signer = Signer.create(KeyFiles.readPrivateKey(Path.of(arguments[2])));
      BankClient bank = connection.openBank(1, 0, signer);
      for (String line = IO.readln(); line != null; line = IO.readln()) {
        String[] fields = line.split(" ");
        BankClient client = bank.withTimeout(Duration.ofSeconds(Long.parseLong(fields[1])));
        IO.println(
            switch (fields[0]) {
              case "submit" -> formatOutcome(client.submit(parseTransfer(fields)).join());
              case "submit-twice" -> submitTwice(bank, client, parseTransfer(fields));
              case "feed-end" -> readFeedEnd(client, Long.parseLong(fields[2]));
              case "cancel-feed-read" -> cancelFeedRead(client, parseTransfer(fields));
              default -> readBalance(client);
            });
      }
    }
  }

  private static Transfer parseTransfer(String[] fields) {
    UUID id = UUID.fromString(fields[2]);
    return new Transfer(id, 1, 3, Long.parseLong(fields[3]), "EUR", new byte[0]);
  }

  /** Returns the outcome of the later call, and leaves the earlier one open. */
  private static String submitTwice(BankClient earlier, BankClient later, Transfer transfer) {
    earlier.submit(transfer);
    return formatOutcome(later.submit(transfer).join());
  }

  private static String readFeedEnd(BankClient bank, long position) {
    try (Feed feed = bank.openFeed(position)) {
      return String.valueOf(feed.readAvailable().join().checkpoint().size());
    }
  }

  /** Pays after a cancelled read, and returns the payment's position and the feed's next ones. */
  private static String cancelFeedRead(BankClient bank, Transfer transfer) {
    long size = bank.getBalance(1).join().checkpoint().size();
    try (Feed feed = bank.openFeed(size)) {
      feed.readAvailable().join();
      feed.readNext().cancel(false);
      long position = ((Outcome.Saved) bank.submit(transfer).join()).receipt().getPosition();
      // The push of the entry arrives during this read.
      bank.getBalance(1).join();
      return "[%d, %s]"
          .formatted(
              position, feed.readNext().join().stream().map(TransferReceipt::getPosition).toList());
    }
  }

  private static String formatOutcome(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Saved(TransferReceipt receipt) -> formatReceipt("saved", receipt);
      case Outcome.Conflict(TransferReceipt receipt) -> formatReceipt("conflict", receipt);
      case Outcome.Refused refused ->
          "{\"status\": \"refused\", \"detail\": \"%s\"}"
              .formatted(refused.detail().replaceAll("[^\\w=:,.]", " "));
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
