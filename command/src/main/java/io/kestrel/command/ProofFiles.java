package io.kestrel.command;

import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.support.InputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;

/** Reads the files that verify offline: receipts and evidence. */
public final class ProofFiles {
  /** Enough for the configuration proofs of many years. */
  private static final long MAX_FILE_BYTES = 1 << 30;

  private ProofFiles() {}

  /**
   * Returns what {@code verifier} finds in the decoded {@code file}.
   *
   * @param description what the file must be, such as "a valid receipt"
   * @throws CommandFailure if {@code decoder} or {@code verifier} rejects it
   */
  public static <P, R> R verifyFile(
      Path file, String description, Function<ByteReader, P> decoder, Function<P, R> verifier)
      throws IOException {
    if (Files.size(file) > MAX_FILE_BYTES || Files.isDirectory(file)) {
      throw new InputException(
          "%s: expected a file of at most %d bytes".formatted(file, MAX_FILE_BYTES));
    }
    try {
      return verifier.apply(ByteReader.decode(Files.readAllBytes(file), decoder));
    } catch (DecodeException | VerificationException exception) {
      throw new CommandFailure(
          "%s is not %s: %s".formatted(file, description, exception.getMessage()), exception);
    }
  }

  /** Returns a further line of output for a region that is not in the genesis, or no text. */
  public static String formatAdditionSigners(List<String> additionSigners) {
    return additionSigners.isEmpty()
        ? ""
        : "\n  Its addition to the network is signed by "
            + String.join(", and that one's by ", additionSigners);
  }
}
