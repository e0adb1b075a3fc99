package io.kestrel.client.scripted;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.Signer;
import io.kestrel.client.transport.FrameListener;
import io.kestrel.client.transport.FrameStream;
import io.kestrel.client.transport.FrameTransport;
import io.kestrel.protocol.api.CallRange;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.FindTransfers;
import io.kestrel.protocol.api.ProvenEntries;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.entry.EntryOrigin;
import io.kestrel.protocol.entry.TopologyEntry;
import io.kestrel.protocol.genesis.ClusterSet;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.genesis.GenesisCluster;
import io.kestrel.protocol.genesis.GenesisVoter;
import io.kestrel.protocol.genesis.OperatorSet;
import io.kestrel.protocol.genesis.Recovery;
import io.kestrel.protocol.genesis.RecoverySignatures;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.genesis.SnapshotInterval;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.merkle.MerkleProof;
import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.protocol.receipt.FrameBytes;
import io.kestrel.protocol.receipt.ProvenRange;
import io.kestrel.protocol.runtime.Scheduler;
import io.kestrel.protocol.transfer.Transfer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Clusters of scripted replicas on one ledger, and a transport to them with a fixed delay. */
public final class ScriptedNetwork implements FrameTransport {
  private static final long LINK_DELAY_NANOS = TimeUnit.MICROSECONDS.toNanos(200);

  private final Scheduler scheduler;
  private final IntFunction<String> addressByReplicaIndex;
  private final RandomGenerator random = new SplittableRandom(1);
  private final List<ScriptedCluster> clusters = new ArrayList<>();
  private final Map<String, ScriptedReplica> replicasByAddress = new LinkedHashMap<>();
  private final Map<List<Integer>, Signer> bankSigners = new ConcurrentHashMap<>();
  private Genesis genesis;
  private SigningContext signing;
  private ScriptedLedger ledger = new ScriptedLedger();

  private long downlinkNanosPerByte;
  private long downlinkIdleNanos;

  /** Creates the regions region-0, region-1 and so on, with these numbers of voters. */
  public ScriptedNetwork(
      Scheduler scheduler, IntFunction<String> addressByReplicaIndex, int... voterCounts) {
    this(scheduler, /* hasOnlyMigratedBanks= */ false, addressByReplicaIndex, voterCounts);
  }

  public ScriptedNetwork(
      Scheduler scheduler,
      boolean hasOnlyMigratedBanks,
      IntFunction<String> addressByReplicaIndex,
      int... voterCounts) {
    this.scheduler = scheduler;
    this.addressByReplicaIndex = addressByReplicaIndex;
    OperatorSet operators = new OperatorSet(1, List.of(generatePublicKey()));
    List<GenesisCluster> definitions = new ArrayList<>();
    for (int voterCount : voterCounts) {
      ScriptedCluster cluster = new ScriptedCluster(this, clusters.size(), voterCount);
      List<GenesisVoter> voters = new ArrayList<>();
      for (Voter voter : cluster.getConfiguration().voters()) {
        voters.add(
            new GenesisVoter(
                voter.member(), List.of(requireNonNull(voter.signingKey()), generatePublicKey())));
      }
      definitions.add(
          new GenesisCluster("region-" + clusters.size(), "scripted", operators, voters));
      clusters.add(cluster);
    }
    genesis =
        hasOnlyMigratedBanks
            ? Genesis.create("test", Rules.V4, SnapshotInterval.DEFAULT, operators, definitions)
            : new Genesis("test", SnapshotInterval.DEFAULT, operators, definitions);
    signing = new SigningContext(Ed25519.INSTANCE, genesis.getNetworkId());
  }

  public static List<UUID> decodeIds(FindTransfers call) {
    return call.getTransferIdsList().stream()
        .map(id -> FrameBytes.decode(id, reader -> new UUID(reader.readLong(), reader.readLong())))
        .toList();
  }

  public Genesis getGenesis() {
    return genesis;
  }

  public SigningContext getSigningContext() {
    return signing;
  }

  List<ScriptedCluster> getClusters() {
    return clusters;
  }

  public ScriptedCluster getCluster(int clusterId) {
    return clusters.get(clusterId);
  }

  public ScriptedLedger getLedger() {
    return ledger;
  }

  /** Continues the ledger in a recovered network, which has the regions of the genesis. */
  public void recoverNetwork() {
    PrivateKey operatorKey = PrivateKey.generate(random);
    Genesis unsigned =
        genesis.withRecovery(
            new Recovery(
                new TreeHead(ledger.getSize(), genesis.getNetworkId()),
                genesis,
                genesis.getNetworkId(),
                IntStream.range(0, clusters.size())
                    .mapToObj(clusterId -> new Recovery.Successor("region-" + clusterId, 0))
                    .toList(),
                new OperatorSet(1, List.of(Ed25519.INSTANCE.derivePublicKey(operatorKey))),
                List.of(),
                ledger.getSize()));
    genesis = RecoverySignatures.addSignature(Ed25519.INSTANCE, unsigned, operatorKey);
    signing = new SigningContext(Ed25519.INSTANCE, genesis.getNetworkId());
  }

  /** Makes all replicas start another history, which takes more than f liars. */
  public void forkLedger() {
    ledger = new ScriptedLedger();
  }

  /** Returns the registered key {@code keyId} of a bank. Every bank and key exists. */
  public Signer getBankSigner(int bankId, int keyId) {
    return bankSigners.computeIfAbsent(
        List.of(bankId, keyId),
        key ->
            Signer.create(
                PrivateKey.generate(new SplittableRandom(((long) bankId << 32) + keyId + 2))));
  }

  /** Records a transfer, and pushes it to the feeds of both banks. */
  public long recordTransfer(int bankId, Transfer transfer) {
    long position = ledger.recordTransfer(bankId, transfer);
    int payeeBankId = ScriptedLedger.getOwner(transfer.payeeAccount());
    for (ScriptedReplica replica : replicasByAddress.values()) {
      for (ScriptedSession session : replica.getSessions()) {
        IntStream.of(bankId, payeeBankId)
            .distinct()
            .forEach(id -> session.pushFeedEntry(id, position));
      }
    }
    return position;
  }

  /** Records that a cluster is retired. */
  public void retireCluster(int clusterId, int successorId) {
    appendTopologyEntry(List.of(), List.of(new TopologyEntry.Retirement(clusterId, successorId)));
  }

  /** Records a new cluster of four voters. */
  public ScriptedCluster addCluster(String name) {
    ScriptedCluster cluster = new ScriptedCluster(this, clusters.size(), 4);
    for (ScriptedCluster older : clusters) {
      if (older.hasQuorum()) {
        int signerCount = older.getConfiguration().getWeakQuorumSize();
        cluster
            .getAdditionProofs()
            .add(older.signAddition(cluster.getConfiguration(), signerCount));
      }
    }
    clusters.add(cluster);
    appendTopologyEntry(
        List.of(new TopologyEntry.Addition(name, cluster.getConfiguration())), List.of());
    return cluster;
  }

  private void appendTopologyEntry(
      List<TopologyEntry.Addition> additions, List<TopologyEntry.Retirement> retirements) {
    ClusterSet topology = new ClusterSet(ledger.getTopologyPositions().size() + 1, List.of());
    ledger.append(new TopologyEntry(new EntryOrigin(0, 0, 0), topology, additions, retirements));
  }

  /** Proves {@code positions}, consecutive ones as one range, in the ledger of {@code size}. */
  public ProvenEntries proveEntries(
      ScriptedCluster cluster, long size, long callId, long consistencySize, List<Long> positions) {
    ProvenEntries.Builder entries =
        ProvenEntries.newBuilder()
            .setCheckpoint(FrameBytes.encode(cluster.certifyCheckpoint(size)));
    int start = 0;
    for (int end = 1; end <= positions.size(); end++) {
      if (end == positions.size() || positions.get(end) != positions.get(end - 1) + 1) {
        ProvenRange range = ledger.proveRange(positions.get(start), end - start, size);
        entries.addRanges(
            CallRange.newBuilder().setCallId(callId).setRange(FrameBytes.encode(range)));
        start = end;
      }
    }
    if (consistencySize > 0) {
      MerkleProof.createConsistencyProof(ledger, consistencySize, size)
          .hashes()
          .forEach(hash -> entries.addConsistencyProof(FrameBytes.encode(hash)));
    }
    return entries.build();
  }

  Scheduler getScheduler() {
    return scheduler;
  }

  RandomGenerator getRandom() {
    return random;
  }

  ScriptedReplica createReplica(ScriptedCluster cluster) {
    int index = replicasByAddress.size();
    String address = addressByReplicaIndex.apply(index);
    ScriptedReplica replica = new ScriptedReplica(this, cluster, "replica-" + index, address);
    replicasByAddress.put(address, replica);
    return replica;
  }

  private PublicKey generatePublicKey() {
    return Ed25519.INSTANCE.derivePublicKey(PrivateKey.generate(random));
  }

  @Override
  public FrameStream connect(
      String address, @Nullable PublicKey identityKey, FrameListener listener) {
    return new DelayedStream(requireNonNull(replicasByAddress.get(address)), listener);
  }

  /** Sends the frames of all replicas through one queue of this rate. */
  public void limitDownlink(long bitsPerSecond) {
    downlinkNanosPerByte = 8_000_000_000L / bitsPerSecond;
  }

  private final class DelayedStream implements FrameStream, FrameListener {
    private final ScriptedReplica replica;
    private final FrameListener listener;
    private final ScriptedSession session;
    private boolean isClosed;

    DelayedStream(ScriptedReplica replica, FrameListener listener) {
      this.replica = replica;
      this.listener = listener;
      this.session = replica.openSession(this);
    }

    @Override
    public PublicKey getPeerIdentityKey() {
      return replica.getMember().identityKey();
    }

    @Override
    public void send(ClientFrame frame) {
      scheduler.schedule(LINK_DELAY_NANOS, () -> session.handleCall(frame));
    }

    @Override
    public void close() {
      isClosed = true;
      scheduler.schedule(LINK_DELAY_NANOS, session::close);
    }

    @Override
    public void onFrame(ServerFrame frame) {
      if (downlinkNanosPerByte == 0) {
        deliverEvent(() -> listener.onFrame(frame));
        return;
      }
      long nowNanos = scheduler.getMonotonicNanos();
      downlinkIdleNanos =
          Math.max(downlinkIdleNanos, nowNanos) + downlinkNanosPerByte * frame.getSerializedSize();
      scheduler.schedule(
          downlinkIdleNanos - nowNanos, () -> deliverEvent(() -> listener.onFrame(frame)));
    }

    @Override
    public void onClosed(String reason) {
      deliverEvent(() -> listener.onClosed(reason));
    }

    private void deliverEvent(Runnable event) {
      scheduler.schedule(
          LINK_DELAY_NANOS,
          () -> {
            if (!isClosed) {
              event.run();
            }
          });
    }
  }
}
