package io.kestrel.client.internal.read;

import com.google.protobuf.ByteString;
import io.kestrel.client.internal.session.CallContext;
import io.kestrel.client.internal.session.CallFailedException;
import io.kestrel.client.internal.session.ClusterSession;
import io.kestrel.client.internal.session.FailoverCall;
import io.kestrel.client.internal.session.Router;
import io.kestrel.client.state.ClusterRecord;
import io.kestrel.client.state.TrustedState;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.GetConfigurationProofs;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.batch.ConfigurationProof;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.evidence.Equivocation;
import io.kestrel.protocol.evidence.EquivocationProof;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.receipt.Endorsement;
import io.kestrel.protocol.receipt.FrameBytes;
import io.kestrel.protocol.receipt.Receipt;
import io.kestrel.protocol.receipt.ReceiptFile;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Adds to a receipt or an equivocation the verified configuration proofs from the genesis. */
public final class ProofExporter {
  /** Leaves room within 8,000 bytes for any one transfer with its proof and signatures. */
  private static final int MAX_COMPACT_PROOF_BYTES = 4096;

  /** A proof of four voters is larger. */
  private static final int MIN_PROOF_BYTES = 512;

  private final Scheduler scheduler;
  private final SigningContext signing;
  private final Genesis genesis;
  private final Router router;
  private final TrustedState trustedState;
  private final EndorsementFetcher endorsements;

  public ProofExporter(
      Scheduler scheduler,
      SigningContext signing,
      Genesis genesis,
      Router router,
      TrustedState trustedState) {
    this.scheduler = scheduler;
    this.signing = signing;
    this.genesis = genesis;
    this.router = router;
    this.trustedState = trustedState;
    this.endorsements = new EndorsementFetcher(scheduler, signing, router, this);
  }

  public CompletableFuture<ReceiptFile> exportReceipt(CallContext callContext, Receipt receipt) {
    return createFile(callContext, receipt, /* isCompact= */ false);
  }

  public CompletableFuture<ReceiptFile> exportCompactReceipt(
      CallContext callContext, Receipt receipt) {
    return createFile(callContext, receipt, /* isCompact= */ true)
        .thenCompose(compact -> addProofsIfSmall(callContext, compact));
  }

  private CompletableFuture<ReceiptFile> addProofsIfSmall(
      CallContext callContext, ReceiptFile compact) {
    Receipt receipt = compact.receipt();
    long epochCount = 0;
    for (ReceiptFile file = compact; file != null; file = file.addition()) {
      epochCount += file.receipt().checkpoint().statement().epoch();
      epochCount +=
          file.endorsements().stream().mapToLong(step -> step.addition().statement().epoch()).sum();
    }
    if (epochCount > MAX_COMPACT_PROOF_BYTES / MIN_PROOF_BYTES) {
      return CompletableFuture.completedFuture(compact);
    }
    int maxBytes = receipt.toBytes().length + MAX_COMPACT_PROOF_BYTES;
    return exportReceipt(callContext, receipt)
        .thenApply(file -> file.toBytes().length <= maxBytes ? file : compact);
  }

  private CompletableFuture<ReceiptFile> createFile(
      CallContext callContext, Receipt receipt, boolean isCompact) {
    Checkpoint checkpoint = receipt.checkpoint().statement();
    if (!isAdditionKnown(checkpoint.clusterId())) {
      return createEndorsedFile(callContext, receipt, isCompact);
    }
    return proveConfiguration(
        callContext,
        checkpoint.clusterId(),
        checkpoint.epoch(),
        isCompact,
        (proofs, addition) -> new ReceiptFile(signing.networkId(), receipt, proofs, addition));
  }

  public CompletableFuture<List<ConfigurationProof>> collectProofs(
      CallContext callContext, Configuration trusted, long lastEpoch) {
    return new ProofChain(trusted, lastEpoch).collectProofs(callContext);
  }

  public CompletableFuture<EquivocationProof> exportEvidence(
      CallContext callContext, Equivocation equivocation) {
    return proveConfiguration(
        callContext,
        equivocation.getClusterId(),
        equivocation.getEpoch(),
        /* isCompact= */ false,
        (proofs, addition) -> new EquivocationProof(equivocation, proofs, addition));
  }

  /** Passes to {@code createFile} the proofs up to {@code epoch}, and the cluster's addition. */
  private <T> CompletableFuture<T> proveConfiguration(
      CallContext callContext,
      int clusterId,
      long epoch,
      boolean isCompact,
      BiFunction<List<ConfigurationProof>, @Nullable ReceiptFile, T> createFile) {
    CompletableFuture<List<ConfigurationProof>> proofs =
        collectEpochs(callContext, clusterId, epoch, isCompact);
    return isInGenesis(clusterId)
        ? proofs.thenApply(collected -> createFile.apply(collected, null))
        : proofs.thenCombine(proveAddition(callContext, clusterId, isCompact), createFile);
  }

  private CompletableFuture<List<ConfigurationProof>> collectEpochs(
      CallContext callContext, int clusterId, long lastEpoch, boolean isCompact) {
    return isCompact
        ? CompletableFuture.completedFuture(List.of())
        : collectProofs(callContext, getFirstConfiguration(clusterId), lastEpoch);
  }

  /**
   * A client that found only retired clusters has the addition's receipt from the added cluster
   * itself.
   */
  private CompletableFuture<ReceiptFile> proveAddition(
      CallContext callContext, int clusterId, boolean isCompact) {
    Receipt receipt = getAdditionReceipt(clusterId);
    Checkpoint checkpoint = receipt.checkpoint().statement();
    if (checkpoint.clusterId() != clusterId) {
      return createFile(callContext, receipt, isCompact);
    }
    return createEndorsedFile(callContext, receipt, isCompact);
  }

  /** Links the signers to the genesis without the receipt of their cluster's addition. */
  private CompletableFuture<ReceiptFile> createEndorsedFile(
      CallContext callContext, Receipt receipt, boolean isCompact) {
    Checkpoint checkpoint = receipt.checkpoint().statement();
    return endorsements
        .fetchChain(callContext, checkpoint.clusterId())
        .thenCompose(
            chain -> {
              if (isCompact) {
                List<Endorsement> steps =
                    chain.stream()
                        .map(step -> new Endorsement(step.addition(), List.of()))
                        .toList();
                return CompletableFuture.completedFuture(
                    new ReceiptFile(signing.networkId(), receipt, List.of(), null, steps));
              }
              Configuration first =
                  chain.get(chain.size() - 1).addition().statement().firstConfiguration();
              return collectProofs(callContext, first, checkpoint.epoch())
                  .thenApply(
                      proofs -> new ReceiptFile(signing.networkId(), receipt, proofs, null, chain));
            });
  }

  /** Returns false for a cluster that this client does not know, or trusts only by a pin. */
  boolean isAdditionKnown(int clusterId) {
    return getActivationPosition(clusterId) < Long.MAX_VALUE;
  }

  /** Returns -1 for a cluster of the genesis, and {@link Long#MAX_VALUE} if it is unknown. */
  long getActivationPosition(int clusterId) {
    if (isInGenesis(clusterId)) {
      return -1;
    }
    ClusterRecord cluster = trustedState.getState().findCluster(clusterId);
    Receipt addition = cluster == null ? null : cluster.additionReceipt();
    return addition == null ? Long.MAX_VALUE : addition.range().firstPosition();
  }

  Configuration getFirstConfiguration(int clusterId) {
    return isInGenesis(clusterId)
        ? genesis.getConfigurations().get(clusterId)
        : getAdditionReceipt(clusterId).findAddition(clusterId).orElseThrow().configuration();
  }

  boolean isInGenesis(int clusterId) {
    return clusterId < genesis.getConfigurations().size();
  }

  private Receipt getAdditionReceipt(int clusterId) {
    ClusterRecord cluster = trustedState.getState().findCluster(clusterId);
    Receipt additionReceipt = cluster == null ? null : cluster.additionReceipt();
    if (additionReceipt == null) {
      throw new CallFailedException(
          ErrorCode.NOT_FOUND,
          "this connection has not verified the addition of clusterId=%d; export through a connection to that region without a pinned configuration"
              .formatted(clusterId));
    }
    return additionReceipt;
  }

  private final class ProofChain implements FailoverCall.Exchange<Boolean> {
    /** Bounds the time for which one reply occupies the connection's thread. */
    private static final int MAX_PROOFS_PER_REPLY = 256;

    private final List<ConfigurationProof> proofs = new ArrayList<>();
    private final long lastEpoch;
    private Configuration configuration;

    ProofChain(Configuration first, long lastEpoch) {
      this.configuration = first;
      this.lastEpoch = lastEpoch;
    }

    CompletableFuture<List<ConfigurationProof>> collectProofs(CallContext callContext) {
      return callContext.repeatUntilPresent(scheduler, 0, () -> extend(callContext));
    }

    private CompletableFuture<Optional<List<ConfigurationProof>>> extend(CallContext callContext) {
      if (configuration.epoch() == lastEpoch) {
        return CompletableFuture.completedFuture(Optional.of(proofs));
      }
      return FailoverCall.start(
              scheduler,
              callContext,
              router::findReadSession,
              FailoverCall.READ_TIMEOUT_NANOS,
              this)
          .thenApply(ignored -> Optional.empty());
    }

    @Override
    public ClientFrame.Builder createFrame(ClusterSession session) {
      return ClientFrame.newBuilder()
          .setGetConfigurationProofs(
              GetConfigurationProofs.newBuilder()
                  .setClusterId(configuration.clusterId())
                  .setFirstEpoch(configuration.epoch()));
    }

    @Override
    public Boolean verifyReply(ClusterSession session, ServerFrame reply) {
      List<ByteString> page = reply.getConfigurationProofs().getProofsList();
      long count = Math.min(lastEpoch - configuration.epoch(), MAX_PROOFS_PER_REPLY);
      if (page.isEmpty()) {
        throw new CallFailedException(
            ErrorCode.BEHIND, "reply lacks the proof that ends epoch=" + configuration.epoch());
      }
      List<ConfigurationProof> received =
          page.stream()
              .limit(count)
              .map(bytes -> FrameBytes.decode(bytes, ConfigurationProof::decode))
              .toList();
      configuration = ConfigurationProof.verifyChain(signing, configuration, received);
      proofs.addAll(received);
      return true;
    }
  }
}
