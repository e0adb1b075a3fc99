package io.kestrel.testkit.runner;

import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.testkit.history.SubmissionTable;
import io.kestrel.testkit.network.ClientPool;
import io.kestrel.testkit.network.LocalNetwork;
import io.kestrel.testkit.network.LocalReplica;
import io.kestrel.testkit.network.Provisioner;
import io.kestrel.testkit.network.ReplicaPlan;
import io.kestrel.testkit.network.Tasks;
import io.kestrel.testkit.preload.PreloadedLedger;
import io.kestrel.testkit.preload.Preloader;
import io.kestrel.testkit.traffic.PreloadedHistory;
import io.kestrel.testkit.workload.Action;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** The steps between an empty directory and a network that is ready for the warm-up. */
final class NetworkSetup {
  static final Duration STEP_TIMEOUT = Duration.ofMinutes(5);

  private final RunPlan plan;
  private final LocalNetwork network;
  private final Provisioner provisioner;

  NetworkSetup(RunPlan plan, LocalNetwork network, Provisioner provisioner) {
    this.plan = plan;
    this.network = network;
    this.provisioner = provisioner;
  }

  /** Gives each genesis voter the history up to {@code end}, and returns the ledger's size. */
  long preloadLedger(Instant end) throws IOException {
    PreloadedLedger ledger =
        Preloader.build(
            plan.network().getGenesis(),
            provisioner.getCommands().stream().map(SignedCommand::toEncodedCommand).toList(),
            new PreloadRequests(
                plan.network(), plan.traffic().getBanks(), plan.traffic().getPreloadedHistory()),
            end.toEpochMilli() - PreloadedHistory.SPAN_MICROS / 1000,
            end.toEpochMilli(),
            network.createScratchDirectory());
    for (LocalReplica replica : network.findReplicas(plan.network().getGenesisVoters())) {
      ledger.install(replica.getDataDirectory());
    }
    return ledger.getSize();
  }

  /**
   * Registers the banks and funds the accounts that will pay, which in a large population are few.
   * Returns the ledger's size.
   */
  long provisionBanks(ClientPool clients, IntFunction<SubmissionTable> submissionsByRegion)
      throws IOException, InterruptedException {
    BitSet payers = new BitSet();
    for (int region = 0; region < plan.traffic().getBanks().getRegionCount(); region++) {
      SubmissionTable table = submissionsByRegion.apply(region);
      for (int row = 0; row < table.getRowCount(); row++) {
        payers.set((int) table.getTransfer(row).payerAccount());
      }
    }
    String region = plan.network().getRegions().getFirst();
    long[] accountIds = payers.stream().asLongStream().toArray();
    return Tasks.callWithin(
        "registering and funding the banks",
        STEP_TIMEOUT,
        () -> provisioner.provisionNetwork(clients, region, accountIds));
  }

  /** Copies the disk of each replica that an event may restart with an old one. */
  void saveOldDisks() throws IOException {
    List<ReplicaPlan> candidates =
        plan.workload().events().stream()
            .flatMap(
                event ->
                    event.action() instanceof Action.OnReplicas action
                            && action.effect().equals(new Action.Kill(Action.Disk.OLD))
                        ? plan.network().getReplicas(action.region()).stream()
                        : Stream.empty())
            .distinct()
            .toList();
    for (LocalReplica replica : network.findReplicas(candidates)) {
      replica.saveOldDisk();
    }
  }
}
