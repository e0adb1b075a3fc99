package io.kestrel.client.internal.session;

import com.google.protobuf.ByteString;
import io.kestrel.client.state.ClusterRecord;
import io.kestrel.client.state.TrustedState;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.api.GetAdditionProofs;
import io.kestrel.protocol.api.GetConfigurationProofs;
import io.kestrel.protocol.api.GetTopologyProof;
import io.kestrel.protocol.api.ProvenEntries;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.receipt.AdditionStatement;
import io.kestrel.protocol.receipt.Certified;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.receipt.FrameBytes;
import io.kestrel.protocol.receipt.Receipt;
import io.kestrel.protocol.receipt.Statement;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One seed's attempt to prove the changes of topology without an answer of a known cluster.
 *
 * <ol>
 *   <li>The seed gives the changes of topology, under a checkpoint of its own, unknown cluster.
 *   <li>Proofs of additions lead back from that cluster to one that the client trusts.
 *   <li>Configuration proofs lead forward to the epoch of each addition proof, and to the
 *       checkpoint's.
 * </ol>
 *
 * <p>While a known cluster may still answer, the attempt changes nothing: that cluster's receipt of
 * an addition gives receipt files that every release verifies.
 */
final class SuccessorProof implements CallListener {
  private static final int CALL_TICK_COUNT = 20;

  /** Limits step 2, in which nothing is verified yet. */
  private static final int MAX_UNPROVED_TICK_COUNT = 320;

  private final SessionEnvironment environment;
  private final TrustedState trustedState;
  private final Genesis genesis;
  private final ReplicaLink link;
  private final ConfigurationFollower configurations;
  private final BooleanSupplier areKnownClustersUnavailable;
  private final Consumer<Configuration> onProved;

  /** The clusters that {@link #changes} adds, and whose proofs have not been requested. */
  private final Set<Integer> addedIds = new HashSet<>();

  private List<TopologyChange> changes = List.of();
  private CompletableFuture<ServerFrame> reply = new CompletableFuture<>();
  private long callId;
  private int callTickCount;
  private int tickCount;
  private boolean isFinished;

  /** {@code onProved} receives the configuration to which each verified page or addition leads. */
  SuccessorProof(
      SessionEnvironment environment,
      TrustedState trustedState,
      Genesis genesis,
      ReplicaLink link,
      ConfigurationFollower configurations,
      BooleanSupplier areKnownClustersUnavailable,
      Consumer<Configuration> onProved) {
    this.environment = environment;
    this.trustedState = trustedState;
    this.genesis = genesis;
    this.link = link;
    this.configurations = configurations;
    this.areKnownClustersUnavailable = areKnownClustersUnavailable;
    this.onProved = onProved;
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  void start(Runnable onApplied) {
    GetTopologyProof.Builder call =
        GetTopologyProof.newBuilder().setFirstNetworkEpoch(getNetworkEpoch());
    sendCall(ClientFrame.newBuilder().setGetTopologyProof(call))
        .thenCompose(frame -> verifyChanges(frame.getEntries()))
        .thenAccept(this::applyChanges)
        .thenRun(onApplied)
        .whenComplete(
            (ignored, failure) -> {
              isFinished = true;
              if (failure != null) {
                environment.diagnostics().countEvent("successor_not_proved");
              }
            });
  }

  boolean isFinished() {
    return isFinished;
  }

  void onTick() {
    tickCount++;
    if (++callTickCount >= CALL_TICK_COUNT && !reply.isDone()) {
      link.cancelCall(callId);
      onFailure(Failures.create(ErrorCode.DEADLINE_EXCEEDED, "the seed has not answered"));
    }
  }

  @Override
  public void onReply(ServerFrame frame) {
    reply.complete(frame);
  }

  @Override
  public void onFailure(Failure failure) {
    reply.completeExceptionally(new CallFailedException(failure));
  }

  private CompletableFuture<ServerFrame> sendCall(ClientFrame.Builder frame) {
    reply = new CompletableFuture<>();
    callTickCount = 0;
    callId = link.startCall(null, frame, this);
    return reply;
  }

  /** Completes with the configuration that has signed {@link #changes}. */
  private CompletableFuture<Configuration> verifyChanges(ProvenEntries entries) {
    Certified<Checkpoint> checkpoint =
        FrameBytes.decode(entries.getCheckpoint(), Checkpoint::decodeCertified);
    changes = TopologyChange.listChanges(genesis, checkpoint, entries, getNetworkEpoch());
    if (changes.isEmpty()) {
      throw new VerificationException("no entry ends networkEpoch=" + getNetworkEpoch());
    }
    Set<Integer> retiredIds = new HashSet<>();
    for (TopologyChange change : changes) {
      change.entry().retirements().forEach(retirement -> retiredIds.add(retirement.clusterId()));
      change.entry().additions().forEach(added -> addedIds.add(added.configuration().clusterId()));
    }
    for (ClusterRecord cluster : trustedState.getState().clusters()) {
      if (!cluster.isRetired()
          && !retiredIds.contains(cluster.getClusterId())
          && !areKnownClustersUnavailable.getAsBoolean()) {
        throw new VerificationException("no entry retires clusterId=" + cluster.getClusterId());
      }
    }
    return verifyStatement(checkpoint);
  }

  private void applyChanges(Configuration signer) {
    changes.forEach(change -> change.applyChange(trustedState, environment));
    trustedState.advanceConfiguration(signer);
  }

  /** Completes with the verified configuration that has signed {@code certified}. */
  private CompletableFuture<Configuration> verifyStatement(Certified<?> certified) {
    Statement statement = certified.statement();
    Configuration trusted = findTrustedConfiguration(statement);
    return (trusted != null
            ? CompletableFuture.completedFuture(trusted)
            : verifyAddition(statement.clusterId()))
        .thenCompose(first -> followProofs(first, statement.epoch()))
        .thenApply(
            signer -> {
              certified.verify(environment.signing(), signer);
              return signer;
            });
  }

  /** Returns one of the statement's epoch or an earlier one, unless its cluster is retired. */
  private @Nullable Configuration findTrustedConfiguration(Statement statement) {
    int clusterId = statement.clusterId();
    ClusterRecord cluster = trustedState.getState().findCluster(clusterId);
    if (cluster == null || cluster.isRetired()) {
      return null;
    }
    if (cluster.configuration().epoch() <= statement.epoch()) {
      return cluster.configuration();
    }
    if (clusterId < genesis.getConfigurations().size()) {
      return genesis.getConfigurations().get(clusterId);
    }
    Receipt addition = cluster.additionReceipt();
    return addition == null ? null : addition.findAddition(clusterId).orElseThrow().configuration();
  }

  /** Completes with the cluster's verified first configuration. */
  private CompletableFuture<Configuration> verifyAddition(int clusterId) {
    if (tickCount > MAX_UNPROVED_TICK_COUNT || isKnown(clusterId) || !addedIds.remove(clusterId)) {
      throw new VerificationException("no trusted cluster leads to clusterId=" + clusterId);
    }
    GetAdditionProofs.Builder call = GetAdditionProofs.newBuilder().setClusterId(clusterId);
    return sendCall(ClientFrame.newBuilder().setGetAdditionProofs(call))
        .thenApply(frame -> selectAddition(frame.getAdditionProofs().getProofsList(), clusterId))
        .thenCompose(
            proof ->
                verifyStatement(proof).thenApply(signer -> proof.statement().firstConfiguration()))
        .thenApply(this::reportProved);
  }

  /** Prefers a trusted signer to an unknown one, whose own addition needs a proof. */
  private Certified<AdditionStatement> selectAddition(List<ByteString> proofs, int clusterId) {
    return proofs.stream()
        .map(
            bytes ->
                FrameBytes.decode(
                    bytes, reader -> Certified.decode(reader, AdditionStatement::decode)))
        .filter(proof -> proof.statement().getAddedClusterId() == clusterId)
        .filter(
            proof ->
                !isKnown(proof.statement().clusterId())
                    || findTrustedConfiguration(proof.statement()) != null)
        .max(Comparator.comparing(proof -> isKnown(proof.statement().clusterId())))
        .orElseThrow(
            () -> new VerificationException("no usable proof adds clusterId=" + clusterId));
  }

  private CompletableFuture<Configuration> followProofs(Configuration first, long lastEpoch) {
    if (first.epoch() >= lastEpoch) {
      return CompletableFuture.completedFuture(first);
    }
    GetConfigurationProofs.Builder call =
        GetConfigurationProofs.newBuilder()
            .setClusterId(first.clusterId())
            .setFirstEpoch(first.epoch());
    return sendCall(ClientFrame.newBuilder().setGetConfigurationProofs(call))
        .thenCompose(
            frame -> {
              List<ByteString> page = frame.getConfigurationProofs().getProofsList();
              if (page.isEmpty()) {
                throw new VerificationException("no proof ends epoch=" + first.epoch());
              }
              int count = (int) Math.min(page.size(), lastEpoch - first.epoch());
              return configurations.verifyPage(page.subList(0, count), first);
            })
        .thenApply(this::reportProved)
        .thenCompose(next -> followProofs(next, lastEpoch));
  }

  private Configuration reportProved(Configuration configuration) {
    onProved.accept(configuration);
    return configuration;
  }

  private boolean isKnown(int clusterId) {
    return trustedState.getState().findCluster(clusterId) != null;
  }

  private int getNetworkEpoch() {
    return trustedState.getState().networkEpoch();
  }
}
