package io.kestrel.cli.client;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.EntryReceipt;
import io.kestrel.client.TransferReceipt;
import io.kestrel.command.OutputOptions;
import io.kestrel.command.ProofFiles;
import io.kestrel.command.TimeoutOption;
import io.kestrel.command.profile.ClientProfile;
import io.kestrel.command.profile.ProfileOptions;
import io.kestrel.command.view.GroupView;
import io.kestrel.command.view.TransferView;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.genesis.PinList;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.receipt.Issuer;
import io.kestrel.protocol.receipt.Receipt;
import io.kestrel.protocol.receipt.ReceiptFile;
import io.kestrel.protocol.transfer.Group;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.support.GenesisFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "verify",
    description = {
      "Verify a receipt file against the genesis.",
      "The exit code is 0 only if it is authentic and the money moved. With a profile, it connects"
          + " if it needs new epochs or the signers' region is retired."
    },
    footer = "%nExample:%n  kestrel receipt verify payment.receipt --genesis genesis.toml")
final class ReceiptVerifyCommand implements Callable<Integer> {
  /** {@code additionSigners} lists the regions that link an added {@code region} to the genesis. */
  record Result(
      boolean isSettled,
      Hash networkId,
      String region,
      List<String> additionSigners,
      long epoch,
      int signatureCount,
      long ledgerSize,
      Hash ledgerRoot,
      List<TransferView> transfers,
      List<GroupView> groups) {}

  @Parameters(paramLabel = "FILE", description = "A file that --receipt-file wrote.")
  private Path file;

  @Option(
      names = "--genesis",
      paramLabel = "FILE",
      description = "The network's genesis file. Default: that of the profile.")
  private @Nullable Path genesisFile;

  @Option(
      names = "--membership-directory",
      paramLabel = "DIR",
      description =
          "Keeps verified epochs for later receipts. Default: the profile's state file with"
              + " .membership appended.")
  private @Nullable Path membershipDirectory;

  @Mixin private TimeoutOption timeout;
  @Mixin private ProfileOptions profileOptions;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    ClientProfile profile =
        genesisFile == null || profileOptions.hasProfile() ? profileOptions.readProfile() : null;
    Path trustedFile = genesisFile != null ? genesisFile : requireNonNull(profile).genesisFile();
    Genesis genesis = GenesisFile.read(trustedFile);
    // KESTREL_PROFILE may name a profile of another network than --genesis.
    if (genesisFile != null
        && profile != null
        && !GenesisFile.read(profile.genesisFile()).getNetworkId().equals(genesis.getNetworkId())) {
      profile = null;
    }
    Result result;
    try (ReceiptVerifier verifier =
        new ReceiptVerifier(
            genesis,
            PinList.readBeside(trustedFile, genesis),
            profile,
            membershipDirectory,
            timeout)) {
      result =
          ProofFiles.verifyFile(
              file,
              "a valid receipt",
              ReceiptFile::decode,
              original -> {
                ReceiptFile proof = verifier.renewFile(original);
                return createResult(proof, verifier.verifyFile(proof));
              });
    }
    StringBuilder text =
        new StringBuilder(
            "%s: %d voters of %s (epoch %d) signed the ledger of %d entries with root %s"
                .formatted(
                    describeVerdict(result),
                    result.signatureCount,
                    result.region,
                    result.epoch,
                    result.ledgerSize,
                    result.ledgerRoot));
    text.append(ProofFiles.formatAdditionSigners(result.additionSigners));
    result.transfers.forEach(view -> text.append("\n  ").append(view.formatLine()));
    result.groups.forEach(group -> text.append("\n").append(group.formatText()));
    output.print(result, text.toString());
    return result.isSettled ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private static String describeVerdict(Result result) {
    if (result.isSettled) {
      return "Valid";
    }
    if (result.transfers.stream()
        .anyMatch(view -> view.result().equals(ResultCode.RESERVED.getName()))) {
      return "Reserved, which is not a payment; 'kestrel reservation get' gives its state";
    }
    return result.transfers.stream().allMatch(TransferView::statesOutcome)
        ? "Not paid, although the receipt is authentic"
        : "Authentic, but not a payment's outcome, which 'kestrel transfer get --id' gives";
  }

  private static Result createResult(ReceiptFile receiptFile, Issuer issuer) {
    Receipt receipt = receiptFile.receipt();
    Checkpoint checkpoint = receipt.checkpoint().statement();
    List<TransferReceipt> transfers =
        EntryReceipt.listEntries(receipt).stream()
            .filter(TransferReceipt.class::isInstance)
            .map(TransferReceipt.class::cast)
            .toList();
    return new Result(
        !transfers.isEmpty()
            && transfers.stream()
                .allMatch(
                    transfer ->
                        transfer.getResult() == ResultCode.OK
                            || transfer.getResult() == ResultCode.GROUP_SETTLED),
        receiptFile.networkId(),
        issuer.regionName(),
        issuer.listAdditionSigners(),
        checkpoint.epoch(),
        receipt.checkpoint().signatures().signatures().size(),
        checkpoint.size(),
        checkpoint.root(),
        transfers.stream().map(TransferView::create).toList(),
        transfers.stream().flatMap(ReceiptVerifyCommand::streamGroup).toList());
  }

  private static Stream<GroupView> streamGroup(TransferReceipt receipt) {
    Transfer transfer = receipt.getTransfer();
    return transfer.action() instanceof Group group
        ? Stream.of(GroupView.create(receipt.getBankId(), transfer.id(), group))
        : Stream.empty();
  }
}
