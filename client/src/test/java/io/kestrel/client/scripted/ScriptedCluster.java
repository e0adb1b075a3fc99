package io.kestrel.client.scripted;

import com.google.protobuf.ByteString;
import io.kestrel.protocol.api.ConfigurationProofs;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.batch.ConfigurationProof;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.receipt.AdditionStatement;
import io.kestrel.protocol.receipt.Certified;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.receipt.FrameBytes;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.RequestHeader;
import io.kestrel.protocol.transfer.TransferLayout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The state that the correct replicas of one cluster share. Ordering is a fixed delay. */
public final class ScriptedCluster {
  public static final Duration COMMIT_DELAY = Duration.ofMillis(280);

  private final ScriptedNetwork network;
  private final int clusterId;
  private final List<ByteString> proofs = new ArrayList<>();
  private final List<ByteString> additionProofs = new ArrayList<>();
  private List<ScriptedReplica> voters;
  private EpochKeys epochKeys;
  private long chainTimeOffsetMillis;
  private @Nullable Certified<Checkpoint> checkpoint;

  /** The chain time at which the quorum was lost, or null while the cluster commits. */
  private @Nullable Long stoppedAtMillis;

  ScriptedCluster(ScriptedNetwork network, int clusterId, int voterCount) {
    this.network = network;
    this.clusterId = clusterId;
    this.voters = createReplicas(voterCount);
    this.epochKeys = generateKeys(0);
  }

  public List<ScriptedReplica> getVoters() {
    return voters;
  }

  public EpochKeys getEpochKeys() {
    return epochKeys;
  }

  public Configuration getConfiguration() {
    return epochKeys.configuration();
  }

  List<ByteString> getProofs() {
    return proofs;
  }

  List<ByteString> getAdditionProofs() {
    return additionProofs;
  }

  /** Returns a proof that {@code added} is a cluster's first configuration. */
  public ByteString signAddition(Configuration added, int signerCount) {
    AdditionStatement statement =
        new AdditionStatement(clusterId, getConfiguration().epoch(), added);
    return FrameBytes.encode(
        new Certified<>(
            statement,
            epochKeys.signWithFirst(
                network.getSigningContext(), signerCount, statement.getDomain(), statement)));
  }

  boolean hasQuorum() {
    return stoppedAtMillis == null;
  }

  long getChainTimeMillis() {
    return stoppedAtMillis != null
        ? stoppedAtMillis
        : network.getScheduler().getWallClockMillis() + chainTimeOffsetMillis;
  }

  public void advanceChainTime(Duration offset) {
    chainTimeOffsetMillis += offset.toMillis();
  }

  public void loseQuorum() {
    stoppedAtMillis = getChainTimeMillis();
  }

  public void regainQuorum() {
    stoppedAtMillis = null;
  }

  public List<ScriptedReplica> createReplicas(int count) {
    return IntStream.range(0, count).mapToObj(index -> network.createReplica(this)).toList();
  }

  /** Returns keys for the current voters in {@code epoch}, without installing them. */
  public EpochKeys generateKeys(long epoch) {
    List<Member> members = voters.stream().map(ScriptedReplica::getMember).toList();
    return EpochKeys.generate(clusterId, epoch, members, network.getRandom());
  }

  /** Ends the epoch. The old voters that remain push the proof to their clients. */
  public void changeVoters(List<ScriptedReplica> newVoters) {
    voters = newVoters;
    EpochKeys next = generateKeys(getConfiguration().epoch() + 1);
    ConfigurationProof proof =
        epochKeys.createProof(network.getSigningContext(), next.configuration());
    installEpochs(List.of(FrameBytes.encode(proof)), next);
    ConfigurationProofs.Builder push =
        ConfigurationProofs.newBuilder()
            .setClusterId(clusterId)
            .addProofs(FrameBytes.encode(proof));
    voters.forEach(voter -> voter.pushFrame(ServerFrame.newBuilder().setConfigurationProofs(push)));
  }

  /** Appends proofs that lead to {@code last}, whose members must be the current voters. */
  public void installEpochs(List<ByteString> newProofs, EpochKeys last) {
    proofs.addAll(newProofs);
    epochKeys = last;
    checkpoint = null;
  }

  /** Returns the checkpoint of the first {@code size} entries, signed by f + 1 current voters. */
  public Certified<Checkpoint> certifyCheckpoint(long size) {
    if (checkpoint == null || checkpoint.statement().size() != size) {
      Configuration configuration = getConfiguration();
      Checkpoint statement =
          new Checkpoint(
              clusterId, configuration.epoch(), size, network.getLedger().computeRoot(size));
      checkpoint =
          new Certified<>(
              statement,
              epochKeys.signWithFirst(
                  network.getSigningContext(),
                  configuration.getWeakQuorumSize(),
                  Domain.CHECKPOINT,
                  statement));
    }
    return checkpoint;
  }

  /** Records {@code request} now, if the cluster may; returns its IDs' positions, or none. */
  public List<Long> commitRequest(Request request) {
    RequestHeader header = request.getHeader();
    if (!hasQuorum()
        || header.clusterId() != clusterId
        || header.expiryMillis() < getChainTimeMillis()) {
      return List.of();
    }
    return IntStream.range(0, request.getTransferCount())
        .mapToObj(
            index ->
                TransferLayout.readTransfer(request.getBuffer(), request.getTransferOffset(index)))
        .map(transfer -> network.recordTransfer(header.bankId(), transfer))
        .distinct()
        .toList();
  }
}
