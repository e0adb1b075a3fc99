package io.kestrel.cli.training;

import io.kestrel.command.profile.ClientProfile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * Exercises replicas, the SDK and the CLI while the JVM records the classes that they load and the
 * profiles of their methods. Code that is compiled from a profile is discarded when it first takes
 * a branch that the profile lacks, so the run includes the rare events of a healthy network. See
 * journal/jvm-start.md.
 */
public final class TrainingRun {
  private static final List<String> BANK_REGIONS = List.of("east", "west");
  private static final int TRANSFER_COUNT_PER_PHASE = 18_000;

  private TrainingRun() {}

  /** Takes an empty directory, which the caller deletes, and the file for the commands' cache. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    try (EmbeddedNetwork network = new EmbeddedNetwork(Path.of(arguments[0]))) {
      network.start("east", "west", "south");
      Path firstProfile = admitBank(network, 0);
      Path secondProfile = admitBank(network, 1);
      try (TrainingTraffic first = new TrainingTraffic(ClientProfile.read(firstProfile), 0, 1);
          TrainingTraffic second = new TrainingTraffic(ClientProfile.read(secondProfile), 1, 0)) {
        first.awaitTransfers(TRANSFER_COUNT_PER_PHASE);
        replaceVoter(network);
        second.awaitTransfers(2 * TRANSFER_COUNT_PER_PHASE);
      }
      Process clientTraining =
          ClientTrainingRun.startProcess(
              Path.of(arguments[1]), firstProfile, network.getFile("operator.toml"));
      if (clientTraining.waitFor() != 0) {
        throw new IllegalStateException(
            "the training of the commands has exitCode=%d, expected 0"
                .formatted(clientTraining.exitValue()));
      }
    }
  }

  /** Returns the profile of the new bank. */
  private static Path admitBank(EmbeddedNetwork network, int bankId) throws IOException {
    return network.admitBank(
        bankId,
        "bank-" + bankId,
        BANK_REGIONS.get(bankId),
        "--account=" + bankId * TrainingTraffic.ACCOUNTS_PER_BANK,
        "--count=" + TrainingTraffic.ACCOUNTS_PER_BANK,
        "--credit-limit=1000000");
  }

  private static void replaceVoter(EmbeddedNetwork network) throws IOException {
    Path memberFile = network.createReplica("east", "east-5");
    network.startReplica("east-5");
    network.runApprovedCommand("member", "replace", "east-1", memberFile);
    network.stopReplica("east-1");
  }
}
