package io.kestrel.core.acceptance;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainListener;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.ViewHolder;
import io.kestrel.core.merge.ImportRules;
import io.kestrel.core.merge.MergeRules;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.CertifiedBatch;
import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.batch.MergeFields;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.batch.RestartNonce;
import io.kestrel.protocol.genesis.Topology;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a voter's acceptance votes consistent with its prepare votes, so that the cluster's promise
 * of a later term covers every cut that a quorum has voted for. docs/protocol.md has the argument.
 *
 * <p>A <em>barrier</em> is a batch after which earlier votes must not complete a quorum. The rules:
 *
 * <ol>
 *   <li>A vote names the newest barrier of the own chain, and a cut of that barrier's term.
 *   <li>A voter prepares a fresh barrier only if it imports each cut that the voter has voted for
 *       since the previous one.
 *   <li>It then casts no vote until that height is certified.
 *   <li>After a start it casts no vote until its restart nonce is certified, and applies rule 2 to
 *       every cut that its log holds.
 * </ol>
 */
public final class AcceptanceGate implements ChainListener {
  /** A voter that has installed a snapshot learns the newest barrier within this many heights. */
  private static final int BARRIER_INTERVAL = 256;

  private static final long UNKNOWN_HEIGHT = -1;

  private final ChainStore chains;
  private final ViewHolder views;
  private final ImportRules importRules;

  private @Nullable RestartNonce ownNonce;
  private boolean nonceCertified;
  private long barrierHeight = UNKNOWN_HEIGHT;
  private long preparedBarrierHeight;

  /** The next barrier must import this cluster's chain up to this height. */
  private @Nullable CutId votedCut;

  public AcceptanceGate(ChainStore chains, ViewHolder views) {
    this.chains = chains;
    this.views = views;
    this.importRules = new ImportRules(chains);
  }

  /**
   * Starts after the replay of the log, which holds every cut that an earlier process voted for.
   */
  public void start() {
    votedCut = findNewestHeldCut();
  }

  /** Sets the nonce above whose batch no earlier process of this replica has prepared a barrier. */
  public void setRestartNonce(RestartNonce nonce) {
    ownNonce = nonce;
  }

  /**
   * Returns whether this voter may prepare the fresh child of the tip with {@code header} and
   * {@code payload}. If so, the caller is taken to prepare it.
   */
  public boolean tryPrepare(BatchHeader header, Payload payload) {
    Chain own = chains.getChain(header.clusterId());
    if (!isBarrier(own, header, payload)) {
      return true;
    }
    // The tip is in another term than the voted cut only if a snapshot has skipped a barrier.
    if (votedCut != null
        && votedCut.term() == own.getTip().header().merge().term()
        && votedCut.networkEpoch() == header.merge().networkEpoch()
        && header.imports().getHeight(votedCut.clusterId()) < votedCut.height()) {
      return false;
    }
    preparedBarrierHeight = header.height();
    return true;
  }

  /** Returns whether this voter may have voted for {@code cut} since the newest barrier. */
  public boolean hasVotedFor(CutId cut) {
    return votedCut != null && !cut.isAfter(votedCut);
  }

  /**
   * Returns the acceptance of the newest held cut up to {@code requested}, or null if the rules
   * allow no new one. The caller may send its signature once the log is durable.
   */
  @Nullable Acceptance tryAccept(CutId requested) {
    Chain own = chains.findOwnChain();
    if (own == null
        || !nonceCertified
        || barrierHeight == UNKNOWN_HEIGHT
        || own.getHeight() < preparedBarrierHeight) {
      return null;
    }
    CutId held = findNewestHeldCut();
    if (held == null || !held.hasSameTerm(requested)) {
      return null;
    }
    CutId cut = held.withHeight(Math.min(held.height(), requested.height()));
    if ((votedCut != null && !cut.isAfter(votedCut)) || chains.findCutHeader(cut) == null) {
      return null;
    }
    votedCut = cut;
    return new Acceptance(own.getClusterId(), own.getConfiguration().epoch(), barrierHeight, cut);
  }

  /**
   * Returns an upper bound for the cuts of the tip's term that this replica holds with their
   * imports. Returns null in the term's coordinator, whose headers are its acceptances.
   */
  @Nullable CutId findNewestHeldCut() {
    Chain own = chains.findOwnChain();
    MergeFields merge = own == null ? null : own.getTip().header().merge();
    if (merge == null || merge.networkEpoch() > views.getLedger().getTopology().networkEpoch()) {
      return null;
    }
    Topology topology = views.getLedger().getTopology(merge.networkEpoch());
    int coordinatorId = MergeRules.getCoordinatorId(topology, merge.term());
    Chain coordinator = chains.findChain(coordinatorId);
    if (coordinator == null || coordinatorId == chains.getOwnClusterId()) {
      return null;
    }
    long height =
        importRules.findImportableHeight(coordinator, coordinator.getBaseHeight(), topology);
    return new CutId(merge.networkEpoch(), merge.term(), coordinatorId, height);
  }

  @Override
  public void onBatchAppended(Chain chain, CertifiedBatch batch, Payload payload) {
    if (chain.getClusterId() == chains.getOwnClusterId()
        && isBarrier(chain, batch.getHeader(), payload)) {
      nonceCertified |= ownNonce != null && payload.nonces().contains(ownNonce);
      barrierHeight = chain.getHeight();
      votedCut = null;
    }
  }

  /** A snapshot that moves the own chain may skip barriers. */
  public void onRestored() {
    barrierHeight = UNKNOWN_HEIGHT;
  }

  private static boolean isBarrier(Chain chain, BatchHeader header, Payload payload) {
    MergeFields parent = chain.getHeader(header.height() - 1).merge();
    return header.merge().term() != parent.term()
        || header.merge().networkEpoch() != parent.networkEpoch()
        || header.nextConfigurationHash() != null
        || !payload.nonces().isEmpty()
        || header.height() % BARRIER_INTERVAL == 0;
  }
}
