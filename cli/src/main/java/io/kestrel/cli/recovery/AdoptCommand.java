package io.kestrel.cli.recovery;

import io.kestrel.client.EntryReceipt;
import io.kestrel.client.RegionConnection;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.state.Adoption;
import io.kestrel.command.OutputOptions;
import io.kestrel.command.ProofFiles;
import io.kestrel.command.profile.ClientProfile;
import io.kestrel.command.profile.ProfileOptions;
import io.kestrel.command.view.TransferView;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.genesis.Recovery;
import io.kestrel.protocol.receipt.ReceiptFile;
import io.kestrel.support.GenesisFile;
import io.kestrel.support.InputException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code kestrel recover adopt}. */
@Command(
    name = "adopt",
    description = {
      "Switch a profile's state file to the recovered network, and list its lost receipts.",
      "Stop the profile's programs first, and replace its genesis file with the new one."
    },
    footer = "%nExample:%n  kestrel recover adopt --profile bank.toml receipts/*.receipt")
final class AdoptCommand implements Callable<Integer> {
  /**
   * {@code verifiedSize} is the largest ledger of the old network that the state file had verified.
   */
  private record Result(
      Hash networkId,
      long firstVoidPosition,
      long verifiedSize,
      String region,
      int recoveryCount,
      List<Path> keptReceipts,
      List<Path> unconfirmedReceipts,
      List<Path> receiptsToRepeat,
      List<LostReceipt> lostReceipts) {}

  private record LostReceipt(Path file, List<TransferView> transfers) {}

  @Parameters(
      paramLabel = "RECEIPT_FILE",
      description = "A receipt of the old network, to be reported as kept or lost by its position.")
  private List<Path> receiptFiles = new ArrayList<>();

  @Mixin private ProfileOptions profileOptions;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    ClientProfile profile = profileOptions.readProfile();
    Genesis genesis = GenesisFile.read(profile.genesisFile());
    Recovery recovery = RecoverCommand.requireRecovery(profile.genesisFile(), genesis);
    List<Path> unconfirmedReceipts = new ArrayList<>();
    List<Path> receiptsToRepeat = new ArrayList<>();
    List<Path> keptReceipts = new ArrayList<>();
    List<LostReceipt> lostReceipts = new ArrayList<>();
    for (Path file : receiptFiles) {
      ReceiptFile proof =
          ProofFiles.verifyFile(
              file,
              "a receipt of this ledger",
              ReceiptFile::decode,
              decoded -> {
                var _ = decoded.isLost(genesis);
                return decoded;
              });
      if (proof.isLost(genesis)) {
        lostReceipts.add(new LostReceipt(file, listTransfers(proof)));
      } else if (proof.needsResubmission(genesis)) {
        receiptsToRepeat.add(file);
      } else {
        (proof.needsConfirmation(genesis) ? unconfirmedReceipts : keptReceipts).add(file);
      }
    }
    Adoption adoption;
    try {
      adoption =
          RegionConnection.builder(genesis, profile.region())
              .stateFile(profile.stateFile())
              .adoptRecovery();
    } catch (IllegalArgumentException exception) {
      throw new InputException(exception);
    }
    Result result =
        new Result(
            genesis.getNetworkId(),
            adoption.firstVoidPosition(),
            adoption.verifiedSize(),
            selectRegion(genesis, recovery, profile.region()),
            genesis.getRecoveryCount(),
            keptReceipts,
            unconfirmedReceipts,
            receiptsToRepeat,
            lostReceipts);
    output.print(result, formatText(result, profile));
    return ExitCode.OK;
  }

  private static List<TransferView> listTransfers(ReceiptFile file) {
    return EntryReceipt.listEntries(file.receipt()).stream()
        .filter(TransferReceipt.class::isInstance)
        .map(entry -> TransferView.create((TransferReceipt) entry))
        .toList();
  }

  private static String selectRegion(Genesis genesis, Recovery recovery, String oldRegion) {
    return recovery.successors().reversed().stream()
        .filter(successor -> successor.regionName().equals(oldRegion))
        .map(successor -> genesis.getClusters().get(successor.clusterId()).name())
        .findFirst()
        .orElse(oldRegion);
  }

  private static String formatText(Result result, ClientProfile profile) {
    StringBuilder text =
        new StringBuilder(
            "Adopted network %s, with recovery count %d.\nThe old network's entries from position %d on are void."
                .formatted(result.networkId(), result.recoveryCount(), result.firstVoidPosition()));
    text.append(
        result.verifiedSize() > result.firstVoidPosition()
            ? " This state file had verified them up to position %d. Undo them in your books, submit their IDs again, and restart each feed at position %d."
                .formatted(result.verifiedSize() - 1, result.firstVoidPosition())
            : " This state file had verified none of them.");
    result.keptReceipts().forEach(file -> text.append("\nKept: ").append(file));
    result
        .unconfirmedReceipts()
        .forEach(
            file ->
                text.append(
                    "\nUnconfirmed: %s; run 'kestrel receipt verify' with this profile"
                        .formatted(file)));
    for (Path file : result.receiptsToRepeat()) {
      text.append(
          "\nRepeat: %s; it is from after the last kept entry, so an ID that its submission added may be void. Submit it again with all its IDs."
              .formatted(file));
    }
    for (LostReceipt lost : result.lostReceipts()) {
      text.append("\nLost: ").append(lost.file());
      lost.transfers().forEach(view -> text.append("\n  void: ").append(view.formatLine()));
    }
    if (profile.bankId() != null) {
      text.append(
          "\n"
              + "Run 'kestrel bank migrate' before any payment, with --uetr-only if this bank"
              + " reuses its TxIds.");
    }
    if (!result.region().equals(profile.region())) {
      text.append("\nSet region = \"%s\" in the profile.".formatted(result.region()));
    }
    return text.toString();
  }
}
