package io.kestrel.cli.client;

import io.kestrel.cli.common.OutputOptions;
import io.kestrel.cli.common.ProofFiles;
import io.kestrel.client.EntryReceipt;
import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.receipt.Issuer;
import io.kestrel.protocol.receipt.Receipt;
import io.kestrel.protocol.receipt.ReceiptFile;
import io.kestrel.server.config.GenesisFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "verify",
    description = {
      "Verify a receipt file against the genesis, with no network access.",
      "The exit code is 0 if it is authentic, whatever the results of its transfers."
    },
    footer = "%nExample:%n  kestrel receipt verify payment.receipt --genesis genesis.toml")
final class ReceiptVerifyCommand implements Callable<Integer> {
  /** {@code additionSigners} lists the regions that link an added {@code region} to the genesis. */
  record Result(
      Hash networkId,
      String region,
      List<String> additionSigners,
      long epoch,
      int signatureCount,
      long ledgerSize,
      Hash ledgerRoot,
      List<TransferView> transfers) {}

  @Parameters(paramLabel = "FILE", description = "A file that --receipt-file wrote.")
  private Path file;

  @Option(
      names = "--genesis",
      paramLabel = "FILE",
      description = "The network's genesis file. Default: that of the profile.")
  private @Nullable Path genesisFile;

  @Mixin private ProfileOptions profileOptions;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    Genesis genesis =
        GenesisFile.read(
            genesisFile != null ? genesisFile : profileOptions.readProfile().genesisFile());
    Result result =
        ProofFiles.verifyFile(
            file, "a valid receipt", ReceiptFile::decode, proof -> verifyReceipt(genesis, proof));
    StringBuilder text =
        new StringBuilder(
            "Valid: %d voters of %s (epoch %d) signed the ledger of %d entries with root %s"
                .formatted(
                    result.signatureCount,
                    result.region,
                    result.epoch,
                    result.ledgerSize,
                    result.ledgerRoot));
    text.append(ProofFiles.formatAdditionSigners(result.additionSigners));
    result.transfers.forEach(view -> text.append("\n  ").append(view.formatLine()));
    output.print(result, text.toString());
    return ExitCode.OK;
  }

  private static Result verifyReceipt(Genesis genesis, ReceiptFile receiptFile) {
    Receipt receipt = receiptFile.receipt();
    Checkpoint checkpoint = receipt.checkpoint().statement();
    SigningContext signing = new SigningContext(Ed25519.INSTANCE, genesis.getNetworkId());
    Issuer issuer = receiptFile.verify(signing, genesis);
    return new Result(
        genesis.getNetworkId(),
        issuer.regionName(),
        issuer.listAdditionSigners(),
        checkpoint.epoch(),
        receipt.checkpoint().signatures().signatures().size(),
        checkpoint.size(),
        checkpoint.root(),
        EntryReceipt.listEntries(receipt).stream()
            .filter(TransferReceipt.class::isInstance)
            .map(entry -> TransferView.create((TransferReceipt) entry))
            .toList());
  }
}
