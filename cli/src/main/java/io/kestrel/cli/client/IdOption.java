package io.kestrel.cli.client;

import io.kestrel.client.BankClient;
import io.kestrel.client.Outcome;
import io.kestrel.command.OutputOptions;
import io.kestrel.command.PaymentIdentifier;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --id} option of a {@link SubmissionCommand}. */
final class IdOption {
  @Option(
      names = "--id",
      paramLabel = "ID",
      description = "A new ID of this bank, which makes a repetition safe. Default: a random one.")
  private @Nullable String id;

  UUID getOrCreateId(OutputOptions output) {
    if (id == null) {
      UUID key = UUID.randomUUID();
      id = key.toString();
      announceId(output, key);
    }
    return PaymentIdentifier.parseFields(id, null, null).keys().id();
  }

  /**
   * Runs {@code read}, and the submission that it returns for the ID, as one call. A random ID is
   * announced only once the reads have succeeded.
   */
  SubmissionCommand.Submission submitAfterReads(
      BankClient bank,
      OutputOptions output,
      Function<BankClient, Function<UUID, CompletableFuture<Outcome>>> read) {
    UUID key = id == null ? UUID.randomUUID() : getOrCreateId(output);
    return new SubmissionCommand.Submission(
        key,
        bank.submitAfterReads(
            List.of(key),
            client -> {
              Function<UUID, CompletableFuture<Outcome>> submit = read.apply(client);
              if (id == null) {
                announceId(output, key);
              }
              return submit.apply(key);
            }));
  }

  /** If this process dies, the ID is the only way to learn the outcome. */
  private static void announceId(OutputOptions output, UUID key) {
    output.printProgress("Submitting with --id " + key);
  }
}
