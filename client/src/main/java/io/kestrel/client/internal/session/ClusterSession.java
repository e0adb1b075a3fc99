package io.kestrel.client.internal.session;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.kestrel.client.state.TrustedState;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.api.ConfigurationProofs;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.api.ReplicaState;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.receipt.Certified;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.receipt.FrameBytes;
import io.kestrel.protocol.receipt.SignedStatement;
import io.kestrel.protocol.receipt.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The links to the voters of one cluster, and what their claims add up to. Nothing that the cluster
 * signs is accepted until a quorum has confirmed its configuration.
 */
public final class ClusterSession {
  /** A cluster is unavailable after this long, so that a leader change refuses nothing. */
  private static final int OUTAGE_TICK_COUNT = 5;

  /** A new session may first have to learn newer voters, or a new home, from elsewhere. */
  private static final int INITIAL_TICK_COUNT = 20;

  private static final int LATENCY_WINDOW_TICK_COUNT = 10;

  /** The push interval is about 1 ms per session, so a voter gets about 130 handshakes a second. */
  private static final int DIAL_WINDOW_PER_EXCESS_TICK = 8;

  private final SessionEnvironment environment;
  private final TrustedState trustedState;
  private final Map<ReplicaLink, Long> unprovableSizesByLink = new HashMap<>();
  private final ConfigurationFollower follower;
  private final BankHomes bankHomes;
  private final int clusterId;
  private final Runnable changeListener;
  private final ReplicaSelector selector;
  private final CheckpointVerifier checkpointVerifier;
  private final ConfigurationConfirmer confirmer;
  private final FailureTally setupFailures = new FailureTally();

  /** The configuration that {@link #links} follows; it lags while many proofs are verified. */
  private Configuration linkedConfiguration;

  private List<ReplicaLink> links = List.of();

  /** Links to removed voters, whose streams may still be open. */
  private final List<ReplicaLink> retiredLinks = new ArrayList<>(0);

  private @Nullable Failure setupFailure;
  private long reachedChainTimeMillis;

  /** The latest unverified epoch of a voter's state. It spares most ticks a pass over them. */
  private long claimedEpoch;

  private int behindTickCount;

  private int tickCount;
  private int outageTickCount;
  private boolean wasWritable;
  private boolean isClosed;

  /** Creates a session; {@code changeListener} runs when it may have become usable. */
  ClusterSession(
      SessionEnvironment environment,
      TrustedState trustedState,
      ConfigurationFollower follower,
      BankHomes bankHomes,
      int clusterId,
      Runnable changeListener) {
    this.environment = environment;
    this.trustedState = trustedState;
    this.follower = follower;
    this.bankHomes = bankHomes;
    this.clusterId = clusterId;
    this.changeListener = changeListener;
    this.selector = new ReplicaSelector(environment.scheduler(), environment.random());
    this.checkpointVerifier = new CheckpointVerifier(environment, trustedState);
    this.confirmer = new ConfigurationConfirmer(environment, this);
    this.linkedConfiguration = trustedState.getConfiguration(clusterId);
    linkVoters();
  }

  public int getClusterId() {
    return clusterId;
  }

  /** Returns the newest verified configuration. */
  public Configuration getConfiguration() {
    return trustedState.getConfiguration(clusterId);
  }

  /** Returns the configuration whose voters correspond to {@link #getLinks}, index by index. */
  public Configuration getLinkedConfiguration() {
    return linkedConfiguration;
  }

  public List<ReplicaLink> getLinks() {
    return links;
  }

  public ReplicaSelector getSelector() {
    return selector;
  }

  public RetryBudget getRetryBudget() {
    return environment.retryBudget();
  }

  public boolean isConfirmed() {
    return confirmer.isConfirmed();
  }

  /** Returns whether a correct voter claims that the cluster commits. */
  public boolean isWritable() {
    return isConfirmed() && isTrueOfCorrectVoter(ReplicaLink::acceptsWrites);
  }

  /** Returns whether over f voters are unreachable, or say that the cluster does not commit. */
  public boolean lacksLiveQuorum() {
    return isTrueOfCorrectVoter(
        link -> {
          Failure problem = link.findWriteProblem();
          return problem != null && problem.getCode() != ErrorCode.CATCHING_UP;
        });
  }

  /** Returns whether enough voters are connected to certify a read. */
  public boolean isReadable() {
    return isConfirmed() && isTrueOfCorrectVoter(ReplicaLink::isResponsive);
  }

  /** Returns whether the cluster has taken no writes for long enough to refuse new ones. */
  public boolean isUnavailable() {
    return outageTickCount >= OUTAGE_TICK_COUNT
        && (wasWritable || tickCount >= INITIAL_TICK_COUNT)
        && !isWritable();
  }

  int getTickCount() {
    return tickCount;
  }

  /** Returns whether the outage would end if the first connections that are pending succeeded. */
  boolean isConnecting() {
    return !isConfirmed()
        && !isTrueOfCorrectVoter(
            link -> !link.isFirstConnectionPending() && link.findWriteProblem() != null);
  }

  /** Returns whether a correct voter has executed a configuration after {@code known}. */
  boolean hasEpochAfter(Configuration known) {
    int index = known.clusterId();
    return isReadable()
        && computeLowerBound(
                state -> index < state.getClusterEpochsCount() ? state.getClusterEpochs(index) : 0)
            > known.epoch();
  }

  /** Returns a value of the voters' states that the value of some correct voter reaches. */
  public long computeLowerBound(ToLongFunction<ReplicaState> getValue) {
    return selector.computeLowerBound(
        link -> {
          ReplicaState state = link.getState();
          return state == null ? 0 : Math.max(0, getValue.applyAsLong(state));
        });
  }

  /** Returns a time that the chain of a correct voter has reached. No voter can set it back. */
  public long getChainTimeMillis() {
    return reachedChainTimeMillis;
  }

  /** Adds the age of the voters' reports, which would otherwise shorten a request's lifetime. */
  public long estimateChainTimeMillis() {
    return Math.max(
        reachedChainTimeMillis, selector.computeLowerBound(ReplicaLink::estimateChainTimeMillis));
  }

  /** Explains why the cluster is not writable, with the most frequent problem of its voters. */
  public Failure describeOutage() {
    if (setupFailure != null && !isConfirmed()) {
      return setupFailure;
    }
    Map<ErrorCode, List<Failure>> problemsByCode = new EnumMap<>(ErrorCode.class);
    for (ReplicaLink link : links) {
      Failure problem = link.findWriteProblem();
      if (problem != null) {
        problemsByCode.computeIfAbsent(problem.getCode(), code -> new ArrayList<>()).add(problem);
      }
    }
    Optional<Failure> example =
        problemsByCode.values().stream()
            .filter(
                problems ->
                    !Failures.isPermanent(problems.get(0))
                        || problems.size() >= linkedConfiguration.getWeakQuorumSize())
            .max(Comparator.comparingInt(List::size))
            .map(problems -> problems.get(0));
    return Failures.create(
        example.map(Failure::getCode).orElse(ErrorCode.UNREACHABLE),
        "%d of %d voters of region %s accept writes%s%s"
            .formatted(
                links.stream().filter(ReplicaLink::acceptsWrites).count(),
                links.size(),
                requireNonNull(trustedState.getState().findCluster(clusterId)).name(),
                isConfirmed()
                    ? ""
                    : ", and no quorum has confirmed its configuration (if its voters were"
                        + " replaced, get a current bootstrap.txt from the operators)",
                example.map(problem -> "; " + problem.getMessage()).orElse("")));
  }

  /** Verifies a checkpoint of this cluster. Throws as a {@link CallListener} may. */
  public Certified<Checkpoint> verifyCheckpoint(ByteString bytes) {
    requireTrusted();
    return checkpointVerifier.verify(bytes, getConfiguration());
  }

  /** Returns {@code checkpoint} with its signatures, if this session has recently verified them. */
  public @Nullable Certified<Checkpoint> findVerifiedCheckpoint(Checkpoint checkpoint) {
    return checkpointVerifier.findVerified(checkpoint);
  }

  /** Verifies a statement that the voter of {@code link} signed. Throws likewise. */
  public <T extends Statement> T verifyStatement(
      ReplicaLink link, ByteString bytes, Function<ByteReader, T> decoder) {
    requireTrusted();
    return verifySignature(link, bytes, decoder);
  }

  <T extends Statement> T verifySignature(
      ReplicaLink link, ByteString bytes, Function<ByteReader, T> decoder) {
    SignedStatement<T> signed =
        FrameBytes.decode(bytes, reader -> SignedStatement.decode(reader, decoder));
    Configuration configuration = getConfiguration();
    CheckpointVerifier.requireEpoch(signed.statement(), configuration);
    // Callers count links, so a replica must not relay another voter's signature.
    int voterIndex = configuration.findVoterIndex(requireNonNull(link.getIdentityKey()));
    if (signed.signature().voterIndex() != voterIndex) {
      throw new VerificationException(
          "statement has voterIndex=%d, expected the sender's voterIndex=%d"
              .formatted(signed.signature().voterIndex(), voterIndex));
    }
    signed.verify(environment.signing(), configuration);
    return signed.statement();
  }

  private void requireTrusted() {
    if (isClosed || !isConfirmed()) {
      throw new CallFailedException(
          ErrorCode.NO_QUORUM,
          "no quorum of clusterId=%d has confirmed its configuration".formatted(clusterId));
    }
  }

  /** Notes that a voter refused the SDK's own call, typically because no key is registered. */
  void recordSetupFailure(ReplicaLink link, Failure failure) {
    if (setupFailures.addFailure(this, link, failure)) {
      setupFailure = failure;
    }
  }

  private void updateChainTime() {
    // More than f voters of a configuration that is not confirmed may have been removed, and lie.
    if (isConfirmed()) {
      reachedChainTimeMillis =
          Math.max(reachedChainTimeMillis, computeLowerBound(ReplicaState::getChainTimeMillis));
    }
  }

  void reportChange() {
    wasWritable |= isWritable();
    changeListener.run();
  }

  void onTick() {
    int dialWindowTickCount = computeDialWindowTickCount();
    links.forEach(link -> link.onTick(dialWindowTickCount));
    selector.updateExtraDelay();
    selector.replaceUnavailableVoters();
    updateLinks();
    fetchClaimedEpoch();
    if (!isConfirmed()) {
      links.forEach(confirmer::requestConfirmation);
    }
    boolean isWritable = isWritable();
    wasWritable |= isWritable;
    boolean isInOutage =
        !isWritable
            && !follower.isCatchingUp(clusterId)
            && isTrueOfCorrectVoter(link -> link.findWriteProblem() != null);
    outageTickCount = isInOutage ? outageTickCount + 1 : 0;
    if (++tickCount % LATENCY_WINDOW_TICK_COUNT == 0) {
      selector.finishLatencyWindow();
    }
  }

  private int computeDialWindowTickCount() {
    for (ReplicaLink link : links) {
      if (!link.hasStream()) {
        return DIAL_WINDOW_PER_EXCESS_TICK * computeSpreadTickCount();
      }
    }
    return 0;
  }

  /**
   * Returns the time over which the banks of a large region spread work that no call waits for
   * (journal/cost-per-session.md). It is 0 unless a quorum of the voters serves this connection.
   * Operators and auditors are few, and never wait.
   */
  private int computeSpreadTickCount() {
    int servingCount = 0;
    for (ReplicaLink link : links) {
      servingCount += link.isResponsive() && link.acceptsWrites() ? 1 : 0;
    }
    if (!isConfirmed() || servingCount < linkedConfiguration.getQuorumSize()) {
      return 0;
    }
    for (Principal principal : environment.principals()) {
      if (principal.findBankId().isEmpty()) {
        return 0;
      }
    }
    return (int) computeLowerBound(ReplicaLink::countExcessTicks);
  }

  /** In a large region the voter in use pushes the proof within its interval, so a fetch waits. */
  private void fetchClaimedEpoch() {
    if (claimedEpoch <= getConfiguration().epoch() || listLinksAhead().isEmpty()) {
      claimedEpoch = 0;
      behindTickCount = 0;
      return;
    }
    int spreadTickCount = computeSpreadTickCount();
    if (behindTickCount == 0 && spreadTickCount > 0) {
      behindTickCount = environment.random().nextInt(spreadTickCount);
    }
    if (++behindTickCount > 2 * spreadTickCount) {
      follower.fetchProofs(clusterId, this::listLinksAhead);
    }
  }

  /** Connects to the remaining voters, for a call that the connected ones may not decide. */
  public void cancelDialDelays() {
    links.forEach(ReplicaLink::cancelDialDelay);
  }

  private List<ReplicaLink> listLinksAhead() {
    long epoch = getConfiguration().epoch();
    return links.stream()
        .filter(link -> link.getState() != null && link.getState().getEpoch() > epoch)
        .toList();
  }

  private boolean isTrueOfCorrectVoter(Predicate<ReplicaLink> condition) {
    int count = 0;
    for (ReplicaLink link : links) {
      count += condition.test(link) ? 1 : 0;
    }
    return count >= linkedConfiguration.getWeakQuorumSize();
  }

  /** Connects to the voters of a newer configuration, and disconnects from those that left. */
  void updateLinks() {
    Configuration newest = getConfiguration();
    if (newest.epoch() > linkedConfiguration.epoch() && !follower.isCatchingUp(clusterId)) {
      linkedConfiguration = newest;
      outageTickCount = 0;
      linkVoters();
    }
  }

  private void linkVoters() {
    List<ReplicaLink> previousLinks = links;
    links = linkedConfiguration.voters().stream().map(this::getOrCreateLink).toList();
    selector.setVoters(links, linkedConfiguration);
    int spreadTickCount = computeSpreadTickCount();
    if (spreadTickCount == 0) {
      links.stream().filter(link -> !previousLinks.contains(link)).forEach(ReplicaLink::connect);
    }
    retiredLinks.removeIf(link -> !link.hasStream());
    List<ReplicaLink> removedLinks = new ArrayList<>(previousLinks);
    removedLinks.removeAll(links);
    for (ReplicaLink link : removedLinks) {
      link.retire(
          Failures.create(ErrorCode.NOT_A_VOTER, "replica " + link.getAddress() + " was removed"),
          spreadTickCount == 0 ? 0 : environment.random().nextInt(spreadTickCount));
      retiredLinks.add(link);
    }
  }

  private ReplicaLink getOrCreateLink(Voter voter) {
    String address = voter.member().apiAddress();
    for (ReplicaLink link : links) {
      if (voter.getIdentityKey().equals(link.getIdentityKey())
          && address.equals(link.getAddress())) {
        return link;
      }
    }
    return new ReplicaLink(environment, address, voter.getIdentityKey(), new Pushes());
  }

  void close(Failure reason) {
    isClosed = true;
    links.forEach(link -> link.disconnect(reason));
    retiredLinks.forEach(link -> link.disconnect(reason));
  }

  private final class Pushes implements ReplicaLink.PushHandler {
    @Override
    public void onState(ReplicaLink link) {
      claimedEpoch = Math.max(claimedEpoch, requireNonNull(link.getState()).getEpoch());
      updateChainTime();
      confirmer.requestConfirmation(link);
      reportChange();
    }

    @Override
    public void onConfigurationProofs(ReplicaLink link, ConfigurationProofs proofs) {
      follower.acceptPush(clusterId, proofs);
    }

    @Override
    public Certified<Checkpoint> verifyCheckpoint(ByteString checkpoint) {
      return ClusterSession.this.verifyCheckpoint(checkpoint);
    }

    @Override
    public void onUnprovableSize(ReplicaLink link, long size) {
      unprovableSizesByLink.put(link, size);
      unprovableSizesByLink.keySet().retainAll(links);
      if (isConfirmed()
          && Collections.frequency(unprovableSizesByLink.values(), size)
              >= linkedConfiguration.getWeakQuorumSize()) {
        trustedState.recordUnprovableSize(size);
      }
    }

    @Override
    public Failure convertFailure(Principal principal, Failure failure) {
      return bankHomes.convertStaleRefusal(principal, clusterId, failure);
    }
  }
}
