package io.kestrel.paymentfiles;

import static java.util.Objects.requireNonNullElse;

import io.kestrel.client.BankClient;
import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.file.PrivateFiles;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.receipt.ReceiptFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Writes one receipt file for each transfer, named after its position. */
final class ReceiptDirectory {
  private final Path directory;
  private final BankClient bank;
  private final boolean isSelfContained;

  /** Keeps a crashed or concurrent run from truncating a receipt that another has written. */
  private final Path partialFile;

  /** Its configuration proofs serve the next receipt too, unless the epoch has changed. */
  private @Nullable ReceiptFile lastFile;

  private @Nullable String failure;

  ReceiptDirectory(Path directory, BankClient bank, boolean isSelfContained) throws IOException {
    this.isSelfContained = isSelfContained;
    this.directory = Files.createDirectories(directory);
    this.bank = bank;
    this.partialFile = directory.resolve("." + UUID.randomUUID() + ".partial");
  }

  /**
   * Returns the file's name. After a failure it returns "", so that the payments still complete.
   */
  String writeReceipt(TransferReceipt receipt) {
    if (failure != null) {
      return "";
    }
    try {
      lastFile = exportReceipt(receipt);
      String fileName = receipt.getPosition() + ".receipt";
      PrivateFiles.writeFile(partialFile, lastFile.toBytes());
      Files.move(partialFile, directory.resolve(fileName), StandardCopyOption.ATOMIC_MOVE);
      return fileName;
    } catch (IOException | CompletionException exception) {
      failure = String.valueOf(requireNonNullElse(exception.getCause(), exception).getMessage());
      return "";
    }
  }

  private ReceiptFile exportReceipt(TransferReceipt receipt) {
    if (lastFile != null && !receipt.predatesResend()) {
      Checkpoint last = lastFile.receipt().checkpoint().statement();
      if (last.clusterId() == receipt.getCheckpoint().clusterId()
          && last.epoch() == receipt.getCheckpoint().epoch()) {
        return lastFile.withReceipt(receipt.getProof());
      }
    }
    return (isSelfContained ? bank.exportReceipt(receipt) : bank.exportCompactReceipt(receipt))
        .join();
  }

  @Nullable String findFailure() {
    return failure;
  }
}
