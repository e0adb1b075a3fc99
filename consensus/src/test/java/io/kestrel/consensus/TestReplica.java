package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.message.AgreementMessage;
import io.kestrel.consensus.message.Proposal;
import io.kestrel.consensus.message.VoteMessage;
import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.Certificate;
import io.kestrel.protocol.batch.CertifiedBatch;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.batch.RestartNonce;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.evidence.Equivocation;
import io.kestrel.protocol.evidence.Phase;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One process: a real engine on a simulated host. A restart creates another instance. */
final class TestReplica implements AgreementHost, Scheduler, Diagnostics {
  static final long LEADER_TIMEOUT_MILLIS = 750;
  static final long SYNC_NANOS = VirtualClock.toNanos(1);
  private static final long CATCH_UP_RETRY_NANOS = VirtualClock.toNanos(20);

  private final TestCluster cluster;
  private final int replicaId;
  private final TestDisk disk;
  private final List<CertifiedBatch> chain = new ArrayList<>();
  private final Map<Hash, Batch> storedBatches = new HashMap<>();
  private final List<PublicKey> chargedPeers = new ArrayList<>();
  private final List<Equivocation> equivocations = new ArrayList<>();
  private final Set<String> eventNames = new HashSet<>();
  private final Map<PublicKey, Long> catchUpNanosByPeer = new HashMap<>();
  private final AgreementEngine engine;
  private ChainTip tip;
  private @Nullable RestartNonce pendingNonce;
  private Function<AgreementMessage, List<AgreementMessage>> outputFilter = List::of;
  private boolean running = true;
  private boolean acceptingBatches = true;
  private long nextBatchNanos;
  private Set<Integer> avoidedReplicaIds = Set.of();
  private long eventLoopLagNanos;
  private long diskResumeNanos;

  TestReplica(TestCluster cluster, int replicaId, TestDisk disk) {
    this.cluster = cluster;
    this.replicaId = replicaId;
    this.disk = disk;
    this.tip = cluster.getOrigin();
    for (TestDisk.LogRecord record : disk.getRecords()) {
      switch (record) {
        case TestDisk.Committed(CertifiedBatch batch) -> extendChain(batch);
        case TestDisk.Stored(Batch batch) -> storedBatches.put(batch.getHeaderHash(), batch);
        case TestDisk.State _ -> {}
      }
    }
    VoteState state = disk.findDurableState();
    this.engine =
        AgreementEngines.create(
            cluster.getEngineName(),
            this,
            this,
            cluster.getKeys().getSigningContext(),
            getIdentityKey(),
            cluster.getRandom(),
            this,
            VirtualClock.toNanos(LEADER_TIMEOUT_MILLIS),
            state == null ? null : state.toBytes());
  }

  @Override
  public long getProposalDueNanos() {
    return Long.MAX_VALUE;
  }

  @Override
  public boolean isPeerResponsive(PublicKey peer) {
    return cluster.listProcesses(TestKeys.getReplicaId(peer)).stream()
        .anyMatch(sender -> !cluster.getNetwork().isBlocked(sender, this));
  }

  @Override
  public boolean shouldAvoidAsLeader(PublicKey voter) {
    return avoidedReplicaIds.contains(TestKeys.getReplicaId(voter));
  }

  void setAvoidedReplicaIds(Set<Integer> replicaIds) {
    avoidedReplicaIds = replicaIds;
  }

  @Override
  public long getEventLoopLagNanos() {
    return eventLoopLagNanos;
  }

  void setEventLoopLagMillis(long millis) {
    eventLoopLagNanos = VirtualClock.toNanos(millis);
  }

  /** Completes no sync for {@code millis}. */
  void hangDisk(long millis) {
    diskResumeNanos = getMonotonicNanos() + VirtualClock.toNanos(millis);
  }

  int getReplicaId() {
    return replicaId;
  }

  PublicKey getIdentityKey() {
    return TestKeys.getPublicKey(replicaId);
  }

  AgreementEngine getEngine() {
    return engine;
  }

  TestDisk getDisk() {
    return disk;
  }

  long getHeight() {
    return chain.size();
  }

  boolean isVoter() {
    return tip.nextConfiguration().findVoterIndex(getIdentityKey()) >= 0;
  }

  List<Equivocation> getEquivocations() {
    return equivocations;
  }

  Set<String> getEventNames() {
    return eventNames;
  }

  @Nullable RestartNonce findPendingNonce() {
    return pendingNonce;
  }

  /** Replaces each message that this replica sends, to each receiver, with any others. */
  void setOutputFilter(Function<AgreementMessage, List<AgreementMessage>> filter) {
    outputFilter = filter;
  }

  void rejectFreshBatches() {
    acceptingBatches = false;
  }

  void stop() {
    running = false;
  }

  void runIfRunning(Runnable task) {
    if (running) {
      task.run();
    }
  }

  /** Stands in for the exchange: fetches the batches that {@code source} holds. */
  void fetchBatchesFrom(TestReplica source) {
    TestNetwork network = cluster.getNetwork();
    Runnable reply =
        () -> {
          int sourceHeight = source.chain.size();
          network.transmit(
              source,
              this,
              () -> {
                while (chain.size() < sourceHeight) {
                  CertifiedBatch next = source.chain.get(chain.size());
                  appendBatch(next);
                }
              });
        };
    network.transmit(this, source, reply);
  }

  void appendBatch(CertifiedBatch batch) {
    disk.append(new TestDisk.Committed(batch));
    List<RestartNonce> nonces = extendChain(batch).nonces();
    if (pendingNonce != null && nonces.contains(pendingNonce)) {
      pendingNonce = null;
    }
    nextBatchNanos = getMonotonicNanos() + cluster.getBatchIntervalNanos();
    schedule(0, () -> engine.onChainAdvanced(nonces));
    schedule(cluster.getBatchIntervalNanos(), engine::onBatchDue);
  }

  private Payload extendChain(CertifiedBatch certified) {
    Batch batch = certified.batch();
    Payload payload = batch.decodePayload();
    Configuration next =
        Objects.requireNonNullElse(payload.nextConfiguration(), tip.nextConfiguration());
    chain.add(certified);
    storedBatches.values().removeIf(stored -> stored.getHeader().height() <= chain.size());
    tip = new ChainTip(batch.getHeader(), batch.getHeaderHash(), certified.certificate(), next);
    return payload;
  }

  @Override
  public ChainTip getTip() {
    return tip;
  }

  @Override
  public PrivateKey findSigningKey(Configuration configuration) {
    return TestKeys.getPrivateKey(replicaId);
  }

  @Override
  public void send(PublicKey peer, byte[] bytes) {
    AgreementMessage message = ByteReader.decode(bytes, AgreementMessage::decode);
    if (message instanceof VoteMessage vote) {
      cluster.getChecker().checkVote(this, vote);
    } else if (message instanceof Proposal proposal) {
      Hash hash = proposal.batch().getHeaderHash();
      VoteMessage vote =
          new VoteMessage(Phase.PREPARE, proposal.round(), hash, proposal.signature());
      cluster.getChecker().checkVote(this, vote);
    }
    for (AgreementMessage output : outputFilter.apply(message)) {
      cluster.deliverMessage(this, TestKeys.getReplicaId(peer), output);
    }
  }

  @Override
  public @Nullable Batch buildBatch() {
    return getMonotonicNanos() < nextBatchNanos ? null : cluster.createBatch(tip);
  }

  @Override
  public boolean isProgressExpected() {
    return true;
  }

  @Override
  public void validateBatch(Batch batch, Runnable onValid, Consumer<String> onInvalid) {
    boolean valid = acceptingBatches && batch.getHeader().parentHash().equals(tip.headerHash());
    runNowOrLater(valid ? onValid : () -> onInvalid.accept("rejected by the test"));
  }

  @Override
  public void storeBatch(Batch batch, Runnable onStored) {
    disk.append(new TestDisk.Stored(batch));
    storedBatches.put(batch.getHeaderHash(), batch);
    runNowOrLater(onStored);
  }

  /** A host may run a callback inside the call or afterwards. */
  private void runNowOrLater(Runnable callback) {
    if (cluster.getRandom().nextBoolean()) {
      callback.run();
    } else {
      schedule(0, callback);
    }
  }

  @Override
  public @Nullable Batch findStoredBatch(Hash headerHash) {
    return storedBatches.get(headerHash);
  }

  @Override
  public void writeVoteState(byte[] voteState, Runnable onDurable) {
    disk.append(new TestDisk.State(ByteReader.decode(voteState, VoteState::decode)));
    int recordCount = disk.getRecords().size();
    schedule(
        Math.max(0, diskResumeNanos - getMonotonicNanos()) + SYNC_NANOS,
        () -> {
          disk.markDurable(recordCount);
          onDurable.run();
        });
  }

  @Override
  public void commitBatch(Batch batch, Certificate certificate) {
    assertThat(batch.getHeader().parentHash()).isEqualTo(tip.headerHash());
    SigningContext uncounted = new TestKeys().getSigningContext();
    certificate.verify(uncounted, tip.nextConfiguration(), batch.getHeader());
    cluster.getChecker().checkCommit(batch.getHeader().height(), batch.getHeaderHash());
    appendBatch(new CertifiedBatch(certificate, batch));
  }

  @Override
  public void requestCatchUp(PublicKey peer, long height) {
    if (getMonotonicNanos() >= catchUpNanosByPeer.getOrDefault(peer, 0L)) {
      catchUpNanosByPeer.put(peer, getMonotonicNanos() + CATCH_UP_RETRY_NANOS);
      cluster.listProcesses(TestKeys.getReplicaId(peer)).forEach(this::fetchBatchesFrom);
    }
  }

  @Override
  public void submitNonce(RestartNonce nonce) {
    pendingNonce = nonce;
  }

  @Override
  public void reportInvalidMessage(PublicKey peer, int sizeBytes) {
    chargedPeers.add(peer);
  }

  List<PublicKey> getChargedPeers() {
    return chargedPeers;
  }

  @Override
  public void reportEquivocation(Equivocation equivocation) {
    Voter accused =
        equivocation.verify(cluster.getKeys().getSigningContext(), tip.nextConfiguration());
    cluster.getChecker().checkAccusation(accused);
    equivocations.add(equivocation);
  }

  @Override
  public long getMonotonicNanos() {
    return cluster.getClock().getNanos();
  }

  @Override
  public long getWallClockMillis() {
    throw new AssertionError("agreement must not read the wall clock");
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    return cluster.getClock().schedule(delayNanos, () -> runIfRunning(task));
  }

  @Override
  public void countEvent(String name) {
    eventNames.add(name);
  }

  @Override
  public void recordEvent(String name, String detailFormat, Object... arguments) {
    countEvent(name);
  }

  @Override
  public void recordRejection(String name, String detailFormat, Object... arguments) {
    countEvent(name);
  }

  @Override
  public String toString() {
    AgreementStatus status = engine.getStatus();
    return "replicaId=%d height=%d epoch=%d view=%d voting=%b"
        .formatted(replicaId, getHeight(), status.epoch(), status.view(), status.voting());
  }
}
