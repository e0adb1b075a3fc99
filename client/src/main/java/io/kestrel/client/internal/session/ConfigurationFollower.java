package io.kestrel.client.internal.session;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.kestrel.client.state.TrustedState;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ConfigurationProofs;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.api.GetConfigurationProofs;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.batch.ConfigurationProof;
import io.kestrel.protocol.batch.ProofPageVerifier;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.receipt.FrameBytes;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Advances each cluster's trusted configuration by proofs. Any replica may serve them. One fetch
 * per cluster is active, the sources are used round-robin, and a source is not asked again until it
 * answers, so one that stalls costs a single timeout.
 */
final class ConfigurationFollower {
  private static final long FETCH_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long CATCH_UP_IDLE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The fetches of one cluster's proofs. */
  private static final class Progress {
    final Set<ReplicaLink> askedLinks = new HashSet<>();
    @Nullable ReplicaLink activeLink;
    long fetchStartNanos;
    int sourceIndex;
    boolean isVerifying;
    boolean hasMore;
    long lastAdvanceNanos;
  }

  private final SessionEnvironment environment;
  private final TrustedState trustedState;
  private final ProofPageVerifier<ByteString> verifier;
  private final Executor workerExecutor;
  private final Executor connectionExecutor;
  private final Runnable advanceListener;
  private final Map<Integer, Progress> progressByClusterId = new HashMap<>();

  ConfigurationFollower(
      SessionEnvironment environment,
      TrustedState trustedState,
      Executor workerExecutor,
      Executor connectionExecutor,
      Runnable advanceListener) {
    this.environment = environment;
    this.trustedState = trustedState;
    this.verifier =
        new ProofPageVerifier<>(environment.signing(), ConfigurationFollower::decodeProof);
    this.workerExecutor = workerExecutor;
    this.connectionExecutor = connectionExecutor;
    this.advanceListener = advanceListener;
  }

  /** Returns whether the newest verified configuration is probably an intermediate one. */
  boolean isCatchingUp(int clusterId) {
    Progress progress = getProgress(clusterId);
    return progress.hasMore
        && (progress.isVerifying
            || environment.getNowNanos() - progress.lastAdvanceNanos < CATCH_UP_IDLE_NANOS);
  }

  /**
   * Applies proofs that a replica pushed ahead of the first checkpoint of a new epoch. They are
   * verified at once, so that the checkpoint is acceptable when it arrives.
   */
  void acceptPush(int clusterId, ConfigurationProofs page) {
    Configuration trusted = trustedState.getConfiguration(clusterId);
    List<ByteString> proofs = selectNewProofs(page.getProofsList(), trusted);
    if (!proofs.isEmpty() && proofs.size() <= ProofPageVerifier.SLICE_SIZE) {
      advanceConfiguration(verifier.verifySequentially(proofs, trusted), false);
    }
  }

  /** Fetches the cluster's new proofs, page by page, unless a fetch is active. */
  void fetchProofs(int clusterId, Supplier<List<ReplicaLink>> sources) {
    Progress progress = getProgress(clusterId);
    long nowNanos = environment.getNowNanos();
    if (progress.isVerifying
        || (progress.activeLink != null
            && nowNanos - progress.fetchStartNanos < FETCH_TIMEOUT_NANOS)) {
      return;
    }
    List<ReplicaLink> candidates =
        sources.get().stream()
            .filter(link -> link.isResponsive() && !progress.askedLinks.contains(link))
            .toList();
    if (candidates.isEmpty()) {
      return;
    }
    ReplicaLink link = candidates.get(Math.floorMod(progress.sourceIndex++, candidates.size()));
    progress.askedLinks.add(link);
    progress.activeLink = link;
    progress.fetchStartNanos = nowNanos;
    GetConfigurationProofs.Builder call =
        GetConfigurationProofs.newBuilder()
            .setClusterId(clusterId)
            .setFirstEpoch(trustedState.getConfiguration(clusterId).epoch());
    link.startCall(
        null,
        ClientFrame.newBuilder().setGetConfigurationProofs(call),
        new Fetch(clusterId, sources, link));
  }

  private void advanceConfiguration(Configuration configuration, boolean hasMore) {
    Progress progress = getProgress(configuration.clusterId());
    progress.hasMore = hasMore;
    progress.lastAdvanceNanos = environment.getNowNanos();
    trustedState.advanceConfiguration(configuration);
    environment.diagnostics().countEvent("configuration_advanced");
    advanceListener.run();
  }

  private Progress getProgress(int clusterId) {
    return progressByClusterId.computeIfAbsent(clusterId, id -> new Progress());
  }

  /** Like {@link #verifyInParallel}, but completes on the connection's thread. */
  CompletableFuture<Configuration> verifyPage(List<ByteString> proofs, Configuration first) {
    return verifyInParallel(proofs, first)
        .whenCompleteAsync((configuration, failure) -> {}, connectionExecutor);
  }

  /** Completes on a worker thread with the last configuration. Requires at least one proof. */
  private CompletableFuture<Configuration> verifyInParallel(
      List<ByteString> proofs, Configuration first) {
    List<CompletableFuture<Configuration>> slices =
        verifier.createTasks(proofs, first).stream()
            .map(task -> CompletableFuture.supplyAsync(task, workerExecutor))
            .toList();
    return CompletableFuture.allOf(slices.toArray(CompletableFuture<?>[]::new))
        .thenCompose(ignored -> slices.get(slices.size() - 1));
  }

  /** Returns the proofs of {@code page} from the one that ends the epoch of {@code trusted}. */
  private static List<ByteString> selectNewProofs(List<ByteString> page, Configuration trusted) {
    if (page.isEmpty()) {
      return page;
    }
    long knownCount = trusted.epoch() - decodeProof(page.get(0)).header().epoch();
    return knownCount < 0 || knownCount >= page.size()
        ? List.of()
        : page.subList((int) knownCount, page.size());
  }

  private static ConfigurationProof decodeProof(ByteString bytes) {
    return FrameBytes.decode(bytes, ConfigurationProof::decode);
  }

  private final class Fetch implements CallListener {
    private final int clusterId;
    private final Supplier<List<ReplicaLink>> sources;
    private final ReplicaLink link;
    private final Progress progress;

    Fetch(int clusterId, Supplier<List<ReplicaLink>> sources, ReplicaLink link) {
      this.clusterId = clusterId;
      this.sources = sources;
      this.link = link;
      this.progress = getProgress(clusterId);
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored")
    public void onReply(ServerFrame frame) {
      releaseLink();
      ConfigurationProofs page = frame.getConfigurationProofs();
      Configuration trusted = trustedState.getConfiguration(clusterId);
      List<ByteString> proofs = selectNewProofs(page.getProofsList(), trusted);
      if (proofs.isEmpty() || progress.isVerifying) {
        return;
      }
      progress.isVerifying = true;
      verifyInParallel(proofs, trusted)
          .whenCompleteAsync(
              (configuration, failure) -> finishPage(configuration, failure, page.getHasMore()),
              connectionExecutor);
    }

    private void finishPage(
        @Nullable Configuration configuration, @Nullable Throwable failure, boolean hasMore) {
      progress.isVerifying = false;
      if (configuration == null) {
        Throwable cause = requireNonNull(failure).getCause();
        link.rejectReply(new VerificationException(String.valueOf(cause)));
        return;
      }
      advanceConfiguration(configuration, hasMore);
      if (hasMore) {
        fetchProofs(clusterId, sources);
      }
    }

    @Override
    public void onFailure(Failure failure) {
      releaseLink();
    }

    private void releaseLink() {
      progress.askedLinks.remove(link);
      if (link.equals(progress.activeLink)) {
        progress.activeLink = null;
      }
    }
  }
}
