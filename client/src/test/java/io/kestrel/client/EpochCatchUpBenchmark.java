package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kestrel.client.scripted.EpochKeys;
import io.kestrel.client.scripted.LoopbackNetwork;
import io.kestrel.client.scripted.ScriptedCluster;
import io.kestrel.client.scripted.ScriptedNetwork;
import io.kestrel.client.scripted.ScriptedReplica;
import io.kestrel.client.state.MembershipArchive;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.genesis.PinList;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.receipt.FrameBytes;
import io.kestrel.protocol.receipt.ReceiptFile;
import io.kestrel.protocol.transfer.Transfer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Times a new client that verifies a year of epochs over gRPC, and then its receipts. It is not
 * part of the test suite:
 *
 * <pre>mvn -pl client -am test -Dtest=EpochCatchUpBenchmark -Dsurefire.failIfNoSpecifiedTests=false
 * </pre>
 */
class EpochCatchUpBenchmark {
  private static final int EPOCH_COUNT = Integer.getInteger("epochCount", 175_000);
  private static final int VOTER_COUNT = Integer.getInteger("voterCount", 13);
  private static final int EPOCHS_PER_TASK = 500;

  /** A day of twenty changes an hour. */
  private static final int PIN_AGE_EPOCHS = 480;

  @Test
  void verifiesAllEpochsFromTheGenesis(@TempDir Path directory) throws IOException {
    try (LoopbackNetwork loopback = new LoopbackNetwork(VOTER_COUNT)) {
      ScriptedNetwork network = loopback.getNetwork();
      ScriptedCluster cluster = network.getCluster(0);
      List<ByteString> proofs =
          IntStream.range(0, (EPOCH_COUNT + EPOCHS_PER_TASK - 1) / EPOCHS_PER_TASK)
              .parallel()
              .boxed()
              .flatMap(task -> createProofs(network, task * EPOCHS_PER_TASK).stream())
              .toList();
      cluster.installEpochs(proofs, getKeys(cluster, EPOCH_COUNT));
      loopback.startAllServers();
      measurePinnedStarts(network, directory);
      ClientSettings settings = ClientSettings.DEFAULT.withTimeout(Duration.ofHours(1));

      long startNanos = System.nanoTime();
      try (RegionConnection connection =
          RegionConnection.builder(network.getGenesis(), "region-0").settings(settings).open()) {
        BankClient bank = connection.openBank(1, 0, network.getBankSigner(1, 0));

        assertThat(connection.awaitReady().join().epoch()).isEqualTo(EPOCH_COUNT);
        System.out.printf(
            "epochCount=%d voterCount=%d proofBytes=%d coreCount=%d seconds=%.1f%n",
            EPOCH_COUNT,
            VOTER_COUNT,
            proofs.stream().mapToLong(ByteString::size).sum(),
            Runtime.getRuntime().availableProcessors(),
            (System.nanoTime() - startNanos) / 1e9);
        measureReceipt(bank, network);
      }
    }
  }

  /**
   * Leaves the receipt and the membership in target/, for timing {@code kestrel receipt verify}.
   */
  private static void measureReceipt(BankClient bank, ScriptedNetwork network) throws IOException {
    Path directory = Files.createTempDirectory(Path.of("target"), "epochs");
    Transfer transfer = new Transfer(UUID.randomUUID(), 100, 200, 1, "EUR", new byte[140]);
    ReceiptFile file =
        bank.exportCompactReceipt(((Outcome.Saved) bank.submit(transfer).join()).receipt()).join();
    Files.write(directory.resolve("payment.receipt"), file.toBytes());
    Files.write(directory.resolve("genesis.bin"), network.getGenesis().toBytes());
    SigningContext signing = network.getSigningContext();
    for (String step : List.of("pinned", "first", "second")) {
      boolean isPinned = step.equals("pinned");
      long startNanos = System.nanoTime();
      file.verify(
          signing,
          network.getGenesis(),
          new MembershipArchive(
              directory.resolve(isPinned ? "pinned-membership" : "membership"),
              signing,
              (trusted, lastEpoch) -> bank.getConfigurationProofs(trusted, lastEpoch).join(),
              new PinList(isPinned ? List.of(getPin(network)) : List.of())));
      System.out.printf(
          "receiptBytes=%d verification=%s seconds=%.3f%n",
          file.toBytes().length, step, (System.nanoTime() - startNanos) / 1e9);
    }
  }

  private static Configuration getPin(ScriptedNetwork network) {
    return getKeys(network.getCluster(0), Math.max(0, EPOCH_COUNT - PIN_AGE_EPOCHS))
        .configuration();
  }

  private static void measurePinnedStarts(ScriptedNetwork network, Path directory)
      throws IOException {
    Configuration pinned = getPin(network);
    Files.writeString(
        directory.resolve(PinList.FILE_NAME),
        new PinList(List.of(pinned)).formatFile(network.getGenesis()));
    for (int run = 0; run < 3; run++) {
      long startNanos = System.nanoTime();
      try (RegionConnection connection =
          RegionConnection.builder(network.getGenesis(), "region-0")
              .readFilesBeside(directory.resolve("genesis.bin"))
              .open()) {
        Transfer transfer = new Transfer(UUID.randomUUID(), 100, 200, 1, "EUR", new byte[0]);
        BankClient bank = connection.openBank(1, 0, network.getBankSigner(1, 0));
        assertThat(bank.submit(transfer).join()).isInstanceOf(Outcome.Saved.class);
        System.out.printf(
            "epochCount=%d pinAgeEpochs=%d receiptSeconds=%.1f%n",
            EPOCH_COUNT, PIN_AGE_EPOCHS, (System.nanoTime() - startNanos) / 1e9);
      }
    }
  }

  private static List<ByteString> createProofs(ScriptedNetwork network, int firstEpoch) {
    List<ByteString> proofs = new ArrayList<>();
    EpochKeys current = getKeys(network.getCluster(0), firstEpoch);
    for (int epoch = firstEpoch;
        epoch < Math.min(firstEpoch + EPOCHS_PER_TASK, EPOCH_COUNT);
        epoch++) {
      EpochKeys next = getKeys(network.getCluster(0), epoch + 1);
      proofs.add(
          FrameBytes.encode(
              current.createProof(network.getSigningContext(), next.configuration())));
      current = next;
    }
    return proofs;
  }

  /** Derives the keys from the epoch, so that tasks agree at their boundaries. */
  private static EpochKeys getKeys(ScriptedCluster cluster, int epoch) {
    List<Member> members = cluster.getVoters().stream().map(ScriptedReplica::getMember).toList();
    return epoch == 0
        ? cluster.getEpochKeys()
        : EpochKeys.generate(0, epoch, members, new SplittableRandom(epoch));
  }
}
