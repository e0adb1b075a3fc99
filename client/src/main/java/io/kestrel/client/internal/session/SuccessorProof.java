package io.kestrel.client.internal.session;

import com.google.protobuf.ByteString;
import io.kestrel.client.state.ClusterRecord;
import io.kestrel.client.state.TrustedState;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.api.CallRange;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.api.GetAdditionProofs;
import io.kestrel.protocol.api.GetConfigurationProofs;
import io.kestrel.protocol.api.GetTopologyProof;
import io.kestrel.protocol.api.ProvenEntries;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.TopologyEntry;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.merkle.ParentHashCache;
import io.kestrel.protocol.receipt.AdditionStatement;
import io.kestrel.protocol.receipt.Certified;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.receipt.FrameBytes;
import io.kestrel.protocol.receipt.Receipt;
import io.kestrel.protocol.receipt.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One seed's attempt to prove that every known cluster is retired.
 *
 * <ol>
 *   <li>The seed gives the changes of topology, under a checkpoint of its own, unknown cluster.
 *   <li>Proofs of additions lead back from that cluster to one that the client trusts.
 *   <li>Configuration proofs lead forward to the epoch of each addition proof, and to the
 *       checkpoint's.
 * </ol>
 *
 * <p>While a known cluster remains, the attempt changes nothing: that cluster's receipt of an
 * addition gives receipt files that every release verifies.
 */
final class SuccessorProof implements CallListener {
  private static final int CALL_TICK_COUNT = 20;
  private static final int MAX_ADDITION_COUNT = 16;

  private record Change(TopologyEntry entry, Receipt receipt) {}

  private final SessionEnvironment environment;
  private final TrustedState trustedState;
  private final List<Configuration> genesisConfigurations;
  private final ReplicaLink link;
  private final ConfigurationFollower configurations;
  private final Runnable progressListener;
  private final List<Change> changes = new ArrayList<>();
  private CompletableFuture<ServerFrame> reply = new CompletableFuture<>();
  private long callId;
  private int callTickCount;
  private int additionCount;
  private boolean isFinished;

  /** {@code progressListener} runs after each verified page, and after the topology has changed. */
  SuccessorProof(
      SessionEnvironment environment,
      TrustedState trustedState,
      List<Configuration> genesisConfigurations,
      ReplicaLink link,
      ConfigurationFollower configurations,
      Runnable progressListener) {
    this.environment = environment;
    this.trustedState = trustedState;
    this.genesisConfigurations = genesisConfigurations;
    this.link = link;
    this.configurations = configurations;
    this.progressListener = progressListener;
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  void start() {
    GetTopologyProof.Builder call =
        GetTopologyProof.newBuilder().setFirstNetworkEpoch(getNetworkEpoch());
    sendCall(ClientFrame.newBuilder().setGetTopologyProof(call))
        .thenCompose(frame -> verifyChanges(frame.getEntries()))
        .thenAccept(this::applyChanges)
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
    Set<Integer> retiredIds = new HashSet<>();
    for (CallRange callRange : entries.getRangesList()) {
      Receipt receipt =
          CheckpointVerifier.verifyRange(checkpoint, callRange, new ParentHashCache());
      for (byte[] bytes : receipt.range().entries()) {
        if (Entry.fromBytes(bytes) instanceof TopologyEntry entry
            && entry.topology().networkEpoch() == getNetworkEpoch() + changes.size() + 1) {
          changes.add(new Change(entry, receipt));
          entry.retirements().forEach(retirement -> retiredIds.add(retirement.clusterId()));
        }
      }
    }
    for (ClusterRecord cluster : trustedState.getState().clusters()) {
      if (!cluster.isRetired() && !retiredIds.contains(cluster.getClusterId())) {
        throw new VerificationException("no entry retires clusterId=" + cluster.getClusterId());
      }
    }
    return verifyStatement(checkpoint);
  }

  private void applyChanges(Configuration signer) {
    for (Change change : changes) {
      if (change.entry().topology().networkEpoch() == getNetworkEpoch() + 1) {
        trustedState.applyTopologyChange(change.entry(), change.receipt());
        environment.diagnostics().recordEvent("topology_verified", "%s", change.entry().topology());
      }
    }
    trustedState.advanceConfiguration(signer);
    progressListener.run();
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
    if (clusterId < genesisConfigurations.size()) {
      return genesisConfigurations.get(clusterId);
    }
    Receipt addition = cluster.additionReceipt();
    return addition == null ? null : addition.findAddition(clusterId).orElseThrow().configuration();
  }

  /** Completes with the cluster's verified first configuration. */
  private CompletableFuture<Configuration> verifyAddition(int clusterId) {
    if (++additionCount > MAX_ADDITION_COUNT || isKnown(clusterId)) {
      throw new VerificationException("no trusted cluster leads to clusterId=" + clusterId);
    }
    GetAdditionProofs.Builder call = GetAdditionProofs.newBuilder().setClusterId(clusterId);
    return sendCall(ClientFrame.newBuilder().setGetAdditionProofs(call))
        .thenApply(frame -> selectAddition(frame.getAdditionProofs().getProofsList(), clusterId))
        .thenCompose(
            proof ->
                verifyStatement(proof).thenApply(signer -> proof.statement().firstConfiguration()));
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
        .thenCompose(
            next -> {
              progressListener.run();
              return followProofs(next, lastEpoch);
            });
  }

  private boolean isKnown(int clusterId) {
    return trustedState.getState().findCluster(clusterId) != null;
  }

  private int getNetworkEpoch() {
    return trustedState.getState().networkEpoch();
  }
}
