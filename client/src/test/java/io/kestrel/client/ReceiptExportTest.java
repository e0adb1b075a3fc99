package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.kestrel.client.scripted.ScriptedCluster;
import io.kestrel.client.scripted.ScriptedNetwork;
import io.kestrel.client.scripted.ScriptedReplica;
import io.kestrel.client.state.MembershipArchive;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.ConfigurationProof;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.genesis.PinList;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.receipt.FrameBytes;
import io.kestrel.protocol.receipt.Issuer;
import io.kestrel.protocol.receipt.ProvenRange;
import io.kestrel.protocol.receipt.Receipt;
import io.kestrel.protocol.receipt.ReceiptFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReceiptExportTest extends ScriptedTestBase {
  private static final MembershipArchive.ProofSource OFFLINE = (trusted, lastEpoch) -> List.of();

  @TempDir private Path directory;

  @Test
  void exportsEachTransferOfARequestAlone() {
    BankClient bank = openActiveBank();
    for (int transferCount : List.of(2, 3, 11, 20)) {
      List<CompletableFuture<Outcome>> outcomes =
          Stream.generate(() -> bank.submit(createTransfer(1))).limit(transferCount).toList();
      for (CompletableFuture<Outcome> outcome : outcomes) {
        TransferReceipt receipt = assertSaved(outcome, Duration.ofSeconds(2));
        ReceiptFile file = await(bank.exportReceipt(receipt));
        file.verify(network.getSigningContext(), network.getGenesis());
        assertThat(file.receipt().range().entries()).containsExactly(receipt.getEntryBytes());
      }
    }
  }

  @Test
  void namesNoRegionAsTheSignerOfItsOwnAddition() {
    network = createNetwork(4);
    String seed = network.addCluster("added").getVoters().get(0).getMember().apiAddress();
    getHome().getVoters().forEach(ScriptedReplica::crash);
    BankClient bank =
        openBank(
            RegionConnection.builder(network.getGenesis(), "added").seedAddresses(List.of(seed)));
    TransferReceipt receipt = assertSaved(bank.submit(createTransfer(1)), Duration.ofSeconds(5));

    Issuer issuer =
        await(bank.exportReceipt(receipt))
            .verify(network.getSigningContext(), network.getGenesis());

    assertThat(issuer.regionName()).isEqualTo("added");
    assertThat(issuer.listAdditionSigners()).containsExactly("region-0");
  }

  @Test
  void rejectsAnAdditionFromBeforeARecovery() {
    network =
        new ScriptedNetwork(
            scheduler, /* hasOnlyMigratedBanks= */ true, index -> "replica-" + index + ":7000", 4);
    ScriptedCluster added = network.addCluster("added");
    network.recoverNetwork();
    Hash networkId = network.getGenesis().getNetworkId();
    ReceiptFile addition = new ReceiptFile(networkId, proveFirstEntry(getHome()), List.of());
    ReceiptFile file = new ReceiptFile(networkId, proveFirstEntry(added), List.of(), addition);

    assertThatThrownBy(() -> file.verify(network.getSigningContext(), network.getGenesis()))
        .isInstanceOf(VerificationException.class)
        .hasMessageContaining("whose addition the file proves");
  }

  private Receipt proveFirstEntry(ScriptedCluster signer) {
    ByteString range = network.proveEntries(signer, 1, 0, 0, List.of(0L)).getRanges(0).getRange();
    return new Receipt(signer.certifyCheckpoint(1), FrameBytes.decode(range, ProvenRange::decode));
  }

  @Test
  void followsOnlyTheEpochsAfterAPin() {
    BankClient bank = openActiveBank();
    ReceiptFile older = await(bank.exportCompactReceipt(advanceEpochs(bank, 10)));
    ReceiptFile newer = await(bank.exportCompactReceipt(advanceEpochs(bank, 10)));
    Configuration pinned =
        await(bank.getConfigurationProofs(network.getGenesis().getConfigurations().get(0), 15))
            .get(14)
            .nextConfiguration();
    List<Long> firstEpochs = new ArrayList<>();
    MembershipArchive archive =
        new MembershipArchive(
            directory,
            network.getSigningContext(),
            (trusted, lastEpoch) -> {
              firstEpochs.add(trusted.epoch());
              return createSource(bank).fetchProofs(trusted, lastEpoch);
            },
            new PinList(List.of(pinned)));

    for (ReceiptFile file : List.of(newer, older, newer)) {
      file.verify(network.getSigningContext(), network.getGenesis(), archive);
    }

    assertThat(firstEpochs).containsExactly(15L, 0L);
  }

  @Test
  void keepsProofsInCompactFileOnlyWhileTheyFit() {
    BankClient bank = openActiveBank();
    for (int epoch = 1; epoch <= 12; epoch++) {
      ReceiptFile file = await(bank.exportCompactReceipt(advanceEpochs(bank, 1)));
      assertThat(file.toBytes()).hasSizeLessThan(8000);
      assertThat(verifyFile(file, epoch <= 3 ? OFFLINE : createSource(bank)).epoch())
          .isEqualTo(epoch);
    }
  }

  @Test
  void verifiesCompactFilesOfAnyEpochOfflineAfterFollowingOnce() throws IOException {
    BankClient bank = openActiveBank();
    List<ReceiptFile> files =
        Stream.of(20, 234, 1, 1, 10)
            .map(epochCount -> await(bank.exportCompactReceipt(advanceEpochs(bank, epochCount))))
            .toList();
    assertThatThrownBy(() -> verifyFile(files.get(0), OFFLINE))
        .isInstanceOf(VerificationException.class);

    verifyFile(files.get(0), createSource(bank));
    verifyFile(await(bank.exportReceipt(advanceEpochs(bank, 1))), OFFLINE);

    for (ReceiptFile file : files) {
      assertThat(verifyFile(file, OFFLINE).epoch())
          .isEqualTo(file.receipt().checkpoint().statement().epoch());
    }
    try (Stream<Path> paths = Files.walk(directory)) {
      Path segment = paths.filter(path -> path.endsWith("0")).findAny().orElseThrow();
      byte[] bytes = Files.readAllBytes(segment);
      bytes[bytes.length / 2] ^= 1;
      Files.write(segment, bytes);
      assertThatThrownBy(() -> verifyFile(files.get(0), OFFLINE)).hasMessageContaining("delete it");
    }
  }

  @Test
  void archivesNoConfigurationWithoutValidProof() {
    ReceiptFile file = await(openActiveBank().exportReceipt(advanceEpochs(openActiveBank(), 1)));
    ConfigurationProof genuine = file.configurationProofs().get(0);
    ConfigurationProof forged =
        getHome()
            .generateKeys(0)
            .createProof(network.getSigningContext(), genuine.nextConfiguration());

    for (List<ConfigurationProof> proofs :
        List.of(List.of(forged), List.<ConfigurationProof>of())) {
      assertThatThrownBy(
              () -> verifyFile(new ReceiptFile(file.networkId(), file.receipt(), proofs), OFFLINE))
          .isInstanceOf(VerificationException.class);
    }
  }

  /** Returns a receipt of the new epoch. */
  private TransferReceipt advanceEpochs(BankClient bank, int epochCount) {
    for (int count = 0; count < epochCount; count++) {
      getHome().changeVoters(List.copyOf(getHome().getVoters()));
    }
    return assertSaved(bank.submit(createTransfer(1)), Duration.ofSeconds(20));
  }

  private MembershipArchive.ProofSource createSource(BankClient bank) {
    return (trusted, lastEpoch) -> await(bank.getConfigurationProofs(trusted, lastEpoch));
  }

  private Configuration verifyFile(ReceiptFile file, MembershipArchive.ProofSource source) {
    SigningContext signing = network.getSigningContext();
    return file.verify(
            signing, network.getGenesis(), new MembershipArchive(directory, signing, source))
        .configuration();
  }
}
