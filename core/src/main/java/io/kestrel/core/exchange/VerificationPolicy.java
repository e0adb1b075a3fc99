package io.kestrel.core.exchange;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.batch.MergeFields;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides which certificates a replica verifies. A cut lists the hashes of the headers that it
 * imports, so a batch that nothing waits for can wait for that cut and needs no signature check.
 */
final class VerificationPolicy {
  /** While the coordinator works, a cut usually lists a batch within this time. */
  static final long MAX_DEFERRAL_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

  /**
   * With {@link #MAX_DEFERRED_PAYLOAD_BYTES}, this bounds what a replica buffers between two valid
   * certificates in a correct peer's log. All replicas must use the same two values.
   */
  private static final int CERTIFICATE_INTERVAL = 16;

  private static final int MAX_DEFERRED_PAYLOAD_BYTES = 128 << 10;

  private final ChainStore chains;
  private final IntPredicate hasSubscribers;
  private final Scheduler scheduler;

  /** The headers whose certificates workers are verifying. */
  private final Map<Integer, BatchHeader> verifyingByClusterId = new HashMap<>();

  private @Nullable BatchHeader proposal;

  /** {@code hasSubscribers} tests whether a peer receives a cluster's chain from this replica. */
  VerificationPolicy(ChainStore chains, IntPredicate hasSubscribers, Scheduler scheduler) {
    this.scheduler = scheduler;
    this.chains = chains;
    this.hasSubscribers = hasSubscribers;
  }

  /** Sets the header of the own cluster's proposal, whose imports this replica needs to vote. */
  void setProposal(BatchHeader header) {
    proposal = header;
  }

  void startVerification(BatchHeader header) {
    verifyingByClusterId.put(header.clusterId(), header);
  }

  void finishVerification(int clusterId) {
    verifyingByClusterId.remove(clusterId);
  }

  boolean isVerifying(int clusterId) {
    return verifyingByClusterId.containsKey(clusterId);
  }

  /** Returns whether {@code batch} may be appended only with a valid certificate of its own. */
  boolean requiresCertificate(Batch batch) {
    BatchHeader header = batch.getHeader();
    return header.clusterId() == chains.getOwnClusterId()
        || header.isCut()
        || header.nextConfigurationHash() != null
        || header.height() % CERTIFICATE_INTERVAL == 0
        || batch.getPayloadBytes().length > MAX_DEFERRED_PAYLOAD_BYTES;
  }

  /** Returns whether a commit, a vote or a peer waits for {@code header} or its ancestors. */
  boolean isAwaited(BatchHeader header) {
    Chain ownChain = chains.findOwnChain();
    if (ownChain == null) {
      return true;
    }
    BatchHeader own = ownChain.getTip().header();
    return !isStableTerm(own.merge(), header.merge())
        || own.isCut()
        || isSilent(own.merge().acceptedCut().clusterId())
        || hasSubscribers.test(header.clusterId())
        || awaitsImport(own, header.clusterId())
        || (proposal != null && awaitsImport(proposal, header.clusterId()))
        || isNeededForCommit(header, own.imports().getCount() + 1);
  }

  /**
   * Returns whether both clusters are in one term that has cuts. A request for another term does
   * not count: a minority's request stands for as long as this term lasts.
   */
  private static boolean isStableTerm(MergeFields own, MergeFields remote) {
    CutId cut = own.acceptedCut();
    return cut.height() > 0
        && cut.networkEpoch() == own.networkEpoch()
        && cut.term() == own.term()
        && remote.networkEpoch() == own.networkEpoch()
        && remote.term() == own.term();
  }

  private boolean isSilent(int coordinatorId) {
    Chain chain = chains.findChain(coordinatorId);
    return chain == null
        || scheduler.getMonotonicNanos() - chain.getLastLink().getArrivalNanos()
            > MAX_DEFERRAL_NANOS;
  }

  /** While the importer's cut has yet to arrive, that cut may prove the import. */
  private boolean awaitsImport(BatchHeader importer, int clusterId) {
    CutId cut = importer.merge().acceptedCut();
    return importer.imports().getHeight(clusterId) > chains.getHeight(clusterId)
        && chains.getHeight(cut.clusterId()) >= cut.height();
  }

  /**
   * Returns whether {@code header} newly accepts a cut that lacks a majority, verified or with a
   * worker.
   */
  private boolean isNeededForCommit(BatchHeader header, int clusterCount) {
    CutId cut = header.merge().acceptedCut();
    int acceptanceCount = 0;
    for (Chain chain : chains.getChains()) {
      BatchHeader newest =
          verifyingByClusterId.getOrDefault(chain.getClusterId(), chain.getTip().header());
      CutId accepted = newest.merge().acceptedCut();
      if (accepted.networkEpoch() == cut.networkEpoch()
          && accepted.term() == cut.term()
          && accepted.height() >= cut.height()) {
        if (chain.getClusterId() == header.clusterId()) {
          return false;
        }
        acceptanceCount++;
      }
    }
    return acceptanceCount <= clusterCount / 2;
  }
}
