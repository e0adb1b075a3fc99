package io.kestrel.cli.client;

import io.kestrel.command.OutputOptions;
import io.kestrel.command.PaymentIdentifier;
import java.util.UUID;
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
      id = UUID.randomUUID().toString();
      // If this process dies, the ID is the only way to learn the outcome.
      output.printProgress("Submitting with --id " + id);
    }
    return PaymentIdentifier.parseFields(id, null, null).keys().id();
  }
}
