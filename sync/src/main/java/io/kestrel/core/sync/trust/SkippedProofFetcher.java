package io.kestrel.core.sync.trust;

import io.kestrel.core.runtime.PinnedConfiguration;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.request.RequestOutcome;
import io.kestrel.core.sync.request.SyncClient;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Stores the configuration proofs that a pin skips, if a statement of such an epoch must be
 * verified before the backfill can run. Used on the execution stage.
 */
final class SkippedProofFetcher {
  private static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final @Nullable PinnedConfiguration pin;
  private final ProofImporter importer;
  private final SyncClient client;
  private final Set<PublicKey> pendingPeers = new HashSet<>();

  /** The newest configuration of the pinned cluster to which the fetched proofs lead. */
  private @Nullable Configuration proved;

  SkippedProofFetcher(
      @Nullable PinnedConfiguration pin, ProofImporter importer, SyncClient client) {
    this.pin = pin;
    this.importer = importer;
    this.client = client;
  }

  /**
   * Follows the proofs of {@code peer} from {@code base} to {@code lastEpoch}, while {@code
   * isRequired} holds. Does nothing unless the pin skips the proof that leads to that epoch.
   */
  void fetchProofs(PublicKey peer, Configuration base, long lastEpoch, BooleanSupplier isRequired) {
    if (pin == null || pin.clusterId() != base.clusterId() || lastEpoch > pin.epoch()) {
      return;
    }
    Configuration first = proved != null && proved.epoch() > base.epoch() ? proved : base;
    if (first.epoch() >= lastEpoch || !isRequired.getAsBoolean() || !pendingPeers.add(peer)) {
      return;
    }
    client.<Configuration>sendRequest(
        peer,
        Topic.SYNC,
        new SyncRequest.GetProofs(first.clusterId(), first.epoch()),
        REQUEST_TIMEOUT_NANOS,
        response -> importer.importInParallel(first, response),
        outcome -> {
          pendingPeers.remove(peer);
          // Only the fastest peer continues, so that few pages are verified twice.
          if (outcome instanceof RequestOutcome.Verified<Configuration> verified
              && (proved == null || verified.value().epoch() > proved.epoch())) {
            proved = verified.value();
            fetchProofs(peer, base, lastEpoch, isRequired);
          }
        });
  }
}
