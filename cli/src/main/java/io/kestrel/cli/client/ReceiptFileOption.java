package io.kestrel.cli.client;

import io.kestrel.client.AccountReader;
import io.kestrel.client.TransferReceipt;
import io.kestrel.command.CommandFailure;
import io.kestrel.command.OutputOptions;
import io.kestrel.command.profile.ProfileConnection;
import io.kestrel.protocol.file.PrivateFiles;
import io.kestrel.support.InputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --receipt-file} option. */
final class ReceiptFileOption {
  @Option(
      names = "--receipt-file",
      paramLabel = "FILE",
      description = "Write a receipt that 'kestrel receipt verify' checks offline.")
  private @Nullable Path file;

  @Option(
      names = "--self-contained",
      description =
          "Put every membership change in each receipt, so that the genesis alone verifies it.")
  private boolean isSelfContained;

  boolean isSelfContained() {
    return isSelfContained;
  }

  /** Finds the mistakes that it can before money moves. */
  void checkWritable() {
    Path directory = file == null ? null : file.toAbsolutePath().getParent();
    if (file != null
        && (directory == null
            || Files.isDirectory(file)
            || !Files.isDirectory(directory)
            || !Files.isWritable(Files.exists(file) ? file : directory))) {
      throw new InputException(
          "--receipt-file=" + file + ", expected a writable file in an existing directory");
    }
  }

  void writeReceipt(ProfileConnection connection, TransferReceipt receipt) throws IOException {
    if (file != null) {
      AccountReader reader = connection.getReader();
      PrivateFiles.writeFile(
          file,
          connection
              .await(
                  isSelfContained
                      ? reader.exportReceipt(receipt)
                      : reader.exportCompactReceipt(receipt))
              .toBytes());
    }
  }

  /** For a submission, whose outcome is final, so that an error must not change the exit code. */
  void writeReceiptOrWarn(
      ProfileConnection connection, TransferReceipt receipt, OutputOptions output) {
    try {
      writeReceipt(connection, receipt);
    } catch (IOException | CommandFailure exception) {
      output.printProgress(
          "warning: the transfer is saved, but its receipt file is not: %s; export it with 'kestrel transfer get --id %s --receipt-file FILE'"
              .formatted(exception.getMessage(), receipt.getTransfer().id()));
    }
  }
}
