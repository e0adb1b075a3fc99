package io.kestrel.cli.recovery;

import io.kestrel.client.ClientSettings;
import io.kestrel.client.KestrelException;
import io.kestrel.client.RegionConnection;
import io.kestrel.client.Signer;
import io.kestrel.client.Verified;
import io.kestrel.command.CommandFailure;
import io.kestrel.command.ErrorCodes;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.ClusterStatus;
import io.kestrel.ledger.LedgerSnapshot;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.receipt.Checkpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Refuses a recovery while a quorum of any old region signs that its new batches execute. */
final class OldNetworkCheck {
  /** Longer than a start of a connection and a change of coordinator together. */
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private OldNetworkCheck() {}

  /**
   * Asks the regions of {@code genesis} and of {@code state} for a current read, which needs a
   * quorum's signatures on a new nonce.
   *
   * @param state the recovered state, or null if the caller has only the genesis
   * @param signer an operator of the old network
   */
  static void requireNoCommits(
      Genesis genesis, @Nullable LedgerSnapshot state, List<String> seedAddresses, Signer signer) {
    Map<String, Configuration> configurationsByRegion = new LinkedHashMap<>();
    for (Configuration first : genesis.getConfigurations()) {
      configurationsByRegion.put(genesis.getClusters().get(first.clusterId()).name(), first);
    }
    for (ClusterState cluster : state == null ? List.<ClusterState>of() : state.getClusters()) {
      if (cluster.getStatus() == ClusterStatus.ACTIVE) {
        configurationsByRegion.put(cluster.getName(), cluster.getConfiguration());
      }
    }
    List<RegionConnection> connections = new ArrayList<>();
    Map<String, CompletableFuture<Optional<String>>> answersByRegion = new LinkedHashMap<>();
    try {
      configurationsByRegion.forEach(
          (region, configuration) -> {
            RegionConnection connection =
                RegionConnection.builder(genesis, region)
                    .pinnedConfiguration(configuration)
                    .seedAddresses(seedAddresses)
                    .settings(ClientSettings.DEFAULT.withTimeout(TIMEOUT))
                    .open();
            connections.add(connection);
            answersByRegion.put(
                region,
                connection
                    .openOperator(signer)
                    .getDrainedLedgerHead()
                    .handle((head, failure) -> findObjection(region, head, failure)));
          });
      for (CompletableFuture<Optional<String>> answer : answersByRegion.values()) {
        Optional<String> objection = answer.join();
        if (objection.isPresent()) {
          throw new CommandFailure(objection.get());
        }
      }
    } finally {
      connections.forEach(RegionConnection::close);
    }
  }

  private static Optional<String> findObjection(
      String region, @Nullable Verified<Checkpoint> head, @Nullable Throwable failure) {
    if (failure instanceof KestrelException error && error.getCode() == ErrorCode.SIGNER_FAILED) {
      return Optional.of(
          "cannot check whether region=%s of the old network still commits: %s"
              .formatted(region, error.getMessage()));
    }
    if (failure instanceof KestrelException refusal
        && ErrorCodes.isCallerError(refusal.getCode())) {
      return Optional.of(
          "the old network may still commit: the voters of region=%s are running, and refuse this key (%s); stop them first"
              .formatted(region, refusal.getCode()));
    }
    return head == null || head.freshness().isStale()
        ? Optional.empty()
        : Optional.of(
            "the old network still commits: a quorum of region=%s has just signed that. A recovery would fork the ledger; to give up one region, use 'kestrel region retire'"
                .formatted(region));
  }
}
