package io.kestrel.core.merge;

import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.ViewHolder;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.batch.MergeFields;
import io.kestrel.protocol.genesis.Topology;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Orders the chains by the coordinator's batches that a majority of the acceptors has accepted. */
public final class CutMerge implements MergeProtocol {
  private final ViewHolder views;
  private final ImportRules importRules;
  private final TermRequestAge requestAge;
  private final MergePlanner planner;
  private final CommitTracker commitTracker;

  public CutMerge(ChainStore chains, CutDispatcher dispatcher, ViewHolder views) {
    this.views = views;
    this.importRules = new ImportRules(chains);
    this.requestAge = new TermRequestAge(chains, views);
    this.planner = new MergePlanner(chains, importRules, dispatcher, views, requestAge);
    this.commitTracker = new CommitTracker(chains);
  }

  @Override
  public boolean hasCoordinator() {
    return true;
  }

  @Override
  public boolean isChildBlocked(BatchHeader parent) {
    return false;
  }

  @Override
  public @Nullable MergePlan createPlan(
      BatchHeader parent, long complainedTerm, boolean importAll) {
    return planner.createPlan(parent, complainedTerm, importAll);
  }

  @Override
  public void verifyHeader(
      BatchHeader header, BatchHeader parent, Topology topology, long complainedTerm) {
    importRules.verifyImports(header, parent, topology);
    MergeFields expected =
        MergeRules.computeFields(
            parent,
            topology,
            views.getNetworkEpochStart(),
            importRules.getImportedHeaders(header.imports()),
            complainedTerm,
            requestAge.mayBeExpired(parent)
                && header.merge().requestedTerm() < parent.merge().requestedTerm());
    if (!header.merge().equals(expected)) {
      throw new VerificationException("%s, expected %s".formatted(header.merge(), expected));
    }
  }

  @Override
  public void recordHeader(BatchHeader header) {
    commitTracker.recordHeader(header);
    requestAge.recordHeader(header);
  }

  @Override
  public void recordCommitted(CutId cut) {
    commitTracker.recordCommitted(cut);
  }

  @Override
  public List<Cut> findCommittedCuts(Topology topology, CutId lastCut) {
    List<Cut> cuts = new ArrayList<>();
    for (BatchHeader header : commitTracker.findCommittedCuts(topology, lastCut)) {
      cuts.add(new Cut(header.merge().acceptedCut(), header, header::getCoveredHeight));
    }
    return cuts;
  }
}
