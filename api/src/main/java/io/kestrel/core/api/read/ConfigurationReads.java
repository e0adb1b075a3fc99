package io.kestrel.core.api.read;

import com.google.protobuf.ByteString;
import io.kestrel.core.api.call.Call;
import io.kestrel.core.api.call.CallException;
import io.kestrel.core.api.call.ExecutedState;
import io.kestrel.core.api.call.LedgerLookups;
import io.kestrel.core.api.proof.ProofPage;
import io.kestrel.core.api.session.Permissions;
import io.kestrel.core.store.ConfigurationProofStore;
import io.kestrel.protocol.api.AdditionProofs;
import io.kestrel.protocol.api.ConfigurationProofs;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.GetConfigurationProofs;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.batch.ConfigurationProof;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.receipt.FrameBytes;
import java.util.List;

/** Serves the stored configuration proofs of any cluster. They verify without a checkpoint. */
public final class ConfigurationReads {
  private static final int READ_BLOCK_COUNT = 32;

  private final ConfigurationProofStore proofs;
  private final ExecutedState state;
  private final ReadSteps steps;

  public ConfigurationReads(ConfigurationProofStore proofs, ExecutedState state, ReadSteps steps) {
    this.proofs = proofs;
    this.state = state;
    this.steps = steps;
  }

  public void getConfigurationProofs(Call call, Permissions permissions) {
    permissions.requireAuthenticated();
    GetConfigurationProofs read = call.getFrame().getGetConfigurationProofs();
    long firstEpoch = Call.requireNonNegative("first_epoch", read.getFirstEpoch());
    Configuration executed =
        LedgerLookups.requireCluster(state.getLedger(), read.getClusterId()).findConfiguration();
    long endEpoch = executed == null ? 0 : executed.epoch();
    steps.runOnWorker(
        call,
        () -> readPage(read.getClusterId(), firstEpoch, endEpoch),
        page -> call.reply(ServerFrame.newBuilder().setConfigurationProofs(page)));
  }

  public void getAdditionProofs(Call call, Permissions permissions) {
    permissions.requireAuthenticated();
    int clusterId = call.getFrame().getGetAdditionProofs().getClusterId();
    steps.runOnWorker(
        call,
        () ->
            proofs.readAdditionProofs().stream()
                .filter(proof -> proof.statement().getAddedClusterId() == clusterId)
                .map(FrameBytes::encode)
                .toList(),
        additions ->
            call.reply(
                ServerFrame.newBuilder()
                    .setAdditionProofs(AdditionProofs.newBuilder().addAllProofs(additions))));
  }

  /** Returns the own cluster's stored proofs from {@code firstEpoch} up to the view's epoch. */
  public ConfigurationProofs readNewProofs(long firstEpoch) {
    int count = (int) Math.min(state.getEpoch() - firstEpoch, READ_BLOCK_COUNT);
    return ConfigurationProofs.newBuilder()
        .setClusterId(state.getClusterId())
        .addAllProofs(
            proofs.read(state.getClusterId(), firstEpoch, count).stream()
                .map(FrameBytes::encode)
                .toList())
        .build();
  }

  /** Returns the proofs that end the epochs from {@code firstEpoch} up to {@code endEpoch}. */
  private ConfigurationProofs readPage(int clusterId, long firstEpoch, long endEpoch) {
    ConfigurationProofs.Builder page = ConfigurationProofs.newBuilder().setClusterId(clusterId);
    long epoch = firstEpoch;
    int sizeBytes = 0;
    while (epoch < endEpoch && sizeBytes < ProofPage.MAX_PAGE_BYTES) {
      List<ConfigurationProof> block =
          proofs.read(clusterId, epoch, (int) Math.min(READ_BLOCK_COUNT, endEpoch - epoch));
      if (block.isEmpty()) {
        throw new CallException(
            ErrorCode.CATCHING_UP,
            "this replica is still fetching the proof of clusterId=%d epoch=%d; use another replica"
                .formatted(clusterId, epoch));
      }
      for (int index = 0; index < block.size() && sizeBytes < ProofPage.MAX_PAGE_BYTES; index++) {
        ByteString proof = FrameBytes.encode(block.get(index));
        page.addProofs(proof);
        sizeBytes += proof.size();
        epoch++;
      }
    }
    return page.setHasMore(epoch < endEpoch).build();
  }
}
