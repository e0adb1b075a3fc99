package io.kestrel.testkit.runner;

import io.kestrel.protocol.command.ArchiveLocation;
import io.kestrel.protocol.command.SetArchive;
import io.kestrel.server.local.RunFailure;
import io.kestrel.storage.archive.ObjectStores;
import io.kestrel.testkit.network.Directories;
import io.kestrel.testkit.network.LocalNetwork;
import io.kestrel.testkit.network.LocalReplica;
import io.kestrel.testkit.network.Operators;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Gives each region of a run an archive in a directory, and reports what the replicas store. */
record ArchiveSetup(RunPlan plan, LocalNetwork network, Consumer<String> progress) {
  private static final Duration TIMEOUT = Duration.ofHours(1);

  /** Exceeds the entries whose ID runs are not certified yet. */
  private static final long UNCERTIFIED_ENTRY_COUNT = 1_500_000;

  /** Returns once the voters have dropped the preloaded entries that they need not retain. */
  void archiveHistory(Operators operators) throws IOException, InterruptedException {
    long retainedCount = plan.workload().topology().retainedEntryCount();
    long startNanos = System.nanoTime();
    List<LocalReplica> voters = network.findReplicas(plan.network().getGenesisVoters());
    progress.accept("Archiving; " + describeDisk(voters.getFirst()));
    for (String region : plan.workload().topology().getRegions()) {
      Path directory = network.createScratchDirectory().toRealPath();
      ArchiveLocation location = new ArchiveLocation(directory.toString());
      var _ =
          ObjectStores.assignStore(
              ObjectStores.createForDataDirectory(directory).openStore(location), region);
      operators.setArchive(
          region, new SetArchive(location, retainedCount, /* allowsMutableStore= */ true));
    }
    long maxOverdueCount = retainedCount / 4 + UNCERTIFIED_ENTRY_COUNT;
    if (!LocalNetwork.waitForReplicas(
            voters,
            observation ->
                observation.sync().archive().overdueEntryCount() <= maxOverdueCount
                    && !observation.sync().archive().location().isEmpty(),
            TIMEOUT)
        .isEmpty()) {
      throw new RunFailure("the voters did not drop their history within timeout=" + TIMEOUT);
    }
    progress.accept("Archived after %.0f s".formatted((System.nanoTime() - startNanos) / 1e9));
  }

  /** Waits for a joiner that started at {@code startNanos}. */
  void reportCompletion(LocalReplica joiner, long startNanos) throws InterruptedException {
    if (LocalNetwork.waitForReplicas(
            List.of(joiner), observation -> observation.sync().historyComplete(), TIMEOUT)
        .isEmpty()) {
      progress.accept(
          "Complete after %.1f s; %s"
              .formatted((System.nanoTime() - startNanos) / 1e9, describeDisk(joiner)));
    }
  }

  private static String describeDisk(LocalReplica replica) {
    return "%s stores %,d MB"
        .formatted(
            replica.getPlan().getName(),
            Directories.measureTreeBytes(replica.getDataDirectory()) / 1_000_000);
  }
}
