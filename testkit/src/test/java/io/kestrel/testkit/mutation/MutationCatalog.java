package io.kestrel.testkit.mutation;

import java.util.List;
import java.util.stream.Stream;

/** The injected protocol bugs, each with the scenario or model that must catch it. */
final class MutationCatalog {
  private static final Detector MERGE_MODEL =
      Detector.create(
          "ordering.MergeModelTest", "executesOneSequenceOfCutsUnderAnyDeliveryAndComplaints");
  private static final Detector FORGED_CERTIFICATES =
      Detector.create(
          "simulator.ForgedCertificateTest", "remoteReplicaAcceptsOnlyAQuorumOfTheCurrentEpoch", 6);
  private static final Detector FALSE_REPLIES =
      Detector.create("simulator.FalseRepliesTest", "banksGetOnlyTrueAnswersFromClustersWithLiars");

  private static final String FORK = "P2: .* holds a second certified batch";
  private static final String TOO_FEW_COPIES = "P1: .* is durable only in";
  private static final String DIVERGENT_CUTS = "P2: one sequence of cuts|descends from";
  private static final String INVALID_BATCH_PREPARED = "votes for the invalid batch";

  private MutationCatalog() {}

  static List<Mutation> listMutations() {
    return Stream.of(
            listAgreementMutations(),
            listDeferralMutations(),
            listMergeMutations(),
            listNetworkEpochMutations(),
            MembershipMutations.listMutations(),
            RotationMutations.listMutations(),
            HandoverMutations.listMutations(),
            AcceptorMutations.listMutations(),
            TimeoutMutations.listMutations(),
            AdmissionMutations.listMutations(),
            RoleMutations.listMutations(),
            SettlementMutations.listMutations(),
            CommandMutations.listMutations(),
            IndexMutations.listMutations(),
            CombinedMutations.listMutations(),
            ArchiveMutations.listMutations(),
            IdentityMutations.listMutations(),
            BankMoveMutations.listMutations(),
            OrderingViewMutations.listMutations(),
            BundleMutations.listMutations(),
            ApiStageMutations.listMutations(),
            ExecutionStageMutations.listMutations(),
            listSavedDataMutations(),
            listRequestMutations(),
            listDivergenceMutations(),
            listClientMutations(),
            listProofMutations())
        .flatMap(List::stream)
        .toList();
  }

  private static List<Mutation> listClientMutations() {
    Detector singleExecutor =
        Detector.create(
            "simulator.CurrentReadTest", "includesATransferThatOnlyOneCorrectVoterHasExecuted");
    return List.of(
        new Mutation(
            "read confirmed despite a commit vote",
            "core.apiadapter.OrderingAdapter",
            "agreement.findLockedHeader()",
            "null",
            Detector.create(
                "simulator.ApiProgressTest", "awaitsTheBatchAboveOneThatItVotedToCommit"),
            "executed height above the lock"),
        new Mutation(
            "read confirmed without a new batch",
            "core.apiadapter.OrderingAdapter",
            "(locked != null ? locked.height() : chain.getHeight()) + 1;",
            "chain.getLastLink().getLastLedgerHeight();",
            Detector.create(
                "simulator.CurrentReadTest", "callsNoReadCurrentIfNoClockRevealsTheFreeze"),
            "stale at a retired home"),
        new Mutation(
            "read confirmed before the voter has drained",
            "core.apiadapter.OrderingAdapter",
            "(locked != null ? locked.height() : chain.getHeight()) + 1;",
            "0;",
            singleExecutor,
            "includes the receipt"),
        new Mutation(
            "receipt returned before the state for a later read is saved",
            "client.internal.submission.OutcomeReporter",
            "trustedState .save()",
            "java.util.concurrent.CompletableFuture.completedFuture(null)",
            Detector.create(
                "simulator.CurrentReadTest",
                "staysCurrentUnderLoadThroughACrashARestartAndAReplacement"),
            "P3: the restarting client"));
  }

  private static List<Mutation> listAgreementMutations() {
    return List.of(
        new Mutation(
            "quorum of 2f + 1",
            "protocol.membership.Configuration",
            "return voters.size() - getFaultTolerance();",
            "return 2 * getFaultTolerance() + 1;",
            createVotingDetector("neitherHalfOfSixVotersCertifiesABatch"),
            FORK),
        new Mutation(
            "vote before fsync",
            "consensus.VoteGate",
            "pending != null && pending.writeNumber() <= durableWriteCount",
            "pending != null",
            createVotingDetector("powerLossDuringStalledSyncsLosesNoCertifiedBatch"),
            TOO_FEW_COPIES),
        new Mutation(
            "lock ignored",
            "consensus.VoteGate",
            "|| certifiedView >= lock.vote().view()",
            "|| true",
            createVotingDetector("lockedVotersRejectANewLeadersOtherBatch"),
            FORK),
        new Mutation(
            "vote straight after an old-disk restart",
            "consensus.RestartGuard",
            "host.submitNonce(nonce);",
            "host.submitNonce(nonce); gate.openFromHeight(0);",
            createVotingDetector("voterWithAnOldDiskVotesOnlyAfterItsNonceIsCertified"),
            "P8: votes before"),
        new Mutation(
            "remote certificate of 2f + 1",
            "protocol.batch.Certificate",
            "configuration.getQuorumSize()",
            "2 * configuration.getFaultTolerance() + 1",
            FORGED_CERTIFICATES,
            "TWO_F_PLUS_ONE_SIGNERS"),
        new Mutation(
            "certificate checked against the newest configuration",
            "core.exchange.ChainVerifier",
            "verify( signing, chain.getConfiguration(), header);",
"""
verify(signing, header.nextConfigurationHash() == null || header.epoch() == 0
    ? chain.getConfiguration()
    : new io.kestrel.protocol.membership.Configuration(clusterId, header.epoch(),
        batch.batch().decodePayload().nextConfiguration().voters(), 0), header);
""",
            FORGED_CERTIFICATES,
            "PREVIOUS_EPOCH_SIGNERS"));
  }

  private static List<Mutation> listDeferralMutations() {
    Detector forgedFetches =
        Detector.create("byzantine.DeferredVerificationTest", "appendsNoForgedBatchOfAFetch");
    return List.of(
        new Mutation(
            "deferred batch not compared with the proved hash",
            "core.exchange.ChainVerifier",
            "if (expected.equals(entry.getHeaderHash())) {",
            "if (true) {",
            forgedFetches,
            FORK),
        new Mutation(
            "deferred batch not linked to its parent",
            "core.exchange.DeferredBatches",
            "&& header.parentHash().equals(entries.getLast().getHeaderHash())",
            "",
            Detector.create(
                "io.kestrel.core.exchange.DeferredBatchesTest", "rejectsBatchWithWrongParentHash"),
            "addChild with a wrong parentHash"),
        new Mutation(
            "worker's result ignored",
            "core.exchange.ChainVerifier",
            "if (error.isEmpty()) {",
            "if (true) {",
            Detector.create(
                "byzantine.DeferredVerificationTest",
                "appendsNoForgedBatchWhoseCertificateAWorkerVerifies"),
            FORK),
        new Mutation(
            "imports beyond the cut have no hashes",
            "core.merge.ImportRules",
            "cut != null && index < imports.getCount()",
            "index < 0",
            Detector.create(
                "ordering.ImportRulesTest",
                "listsTheHashOfEachImportThatNoCutOfItsNetworkEpochProves"),
            "beyond the cut"),
        new Mutation(
            "import hashes unchecked",
            "core.proposal.ProposalValidator",
            "importHashes.equals(importRules.listImportHashes(parent, header.imports(),"
                + " header.merge()))",
            "true",
            Detector.create(
                "byzantine.InvalidProposalTest",
                "noCorrectVoterPreparesTheBatch",
                "WRONG_IMPORT_HASHES"),
            INVALID_BATCH_PREPARED + "|" + FORK));
  }

  private static List<Mutation> listMergeMutations() {
    return List.of(
        new Mutation(
            "cut without a majority in its term",
            "core.merge.MergeRules",
            "return joinedCount >= topology.getMajoritySize();",
            "return true;",
            MERGE_MODEL,
            DIVERGENT_CUTS),
        new Mutation(
            "parent cut ignores imports",
            "core.merge.MergeRules",
            "parentCut = CutId.selectLater(parentCut, peer.merge().acceptedCut());",
            "",
            MERGE_MODEL,
            DIVERGENT_CUTS),
        new Mutation(
            "cut of a lower term accepted",
            "core.merge.MergeRules",
            "peer.isCut() && peer.merge().term() == term",
            "peer.isCut() && peer.merge().acceptedCut().isAfter(acceptedCut)",
            MERGE_MODEL,
            DIVERGENT_CUTS),
        new Mutation(
            "acceptances of different terms counted together",
            "core.merge.CommitTracker",
            "long getAcceptedHeight(int clusterId, CutId term) {",
"""
long getAcceptedHeight(int clusterId, CutId term) {
  if (acceptedHeights.tailMap(term, false).values().stream()
      .anyMatch(later -> later.containsKey(clusterId))) {
    return Long.MAX_VALUE;
  }
""",
            MERGE_MODEL,
            DIVERGENT_CUTS),
        new Mutation(
            "cut committed by a minority",
            "protocol.genesis.Topology",
            "values.length - getMajoritySize()",
            "values.length - Math.max(1, getToleratedLossCount())",
            MERGE_MODEL,
            DIVERGENT_CUTS),
        new Mutation(
            "imports not closed",
            "core.merge.ImportRules",
            "Math.max(direct, maxHeightByClusterId[clusterId])",
            "direct",
            MERGE_MODEL,
            "P1: an acceptance imports"),
        new Mutation(
            "imports may decrease",
            "core.merge.ImportRules",
            "|| height < parent.imports().getHeight(clusterId)",
            "",
            createProposalDetector("DECREASED_IMPORTS"),
            INVALID_BATCH_PREPARED));
  }

  private static List<Mutation> listNetworkEpochMutations() {
    return List.of(
        new Mutation(
            "void cuts executed",
            "core.merge.CutDispatcher",
            "unsentCuts.clear();",
            "",
            MERGE_MODEL,
            "P[25]: "),
        new Mutation(
            "void cuts sent ahead of a result",
            "core.merge.CutDispatcher",
            "!inFlightCuts.getLast().hasCommands()",
            "true",
            MERGE_MODEL,
            "P[25]: "),
        new Mutation(
            "acceptances of an earlier network epoch counted",
            "core.merge.CommitTracker",
            "term.networkEpoch() != topology.networkEpoch()",
            "term.networkEpoch() > topology.networkEpoch()",
            MERGE_MODEL,
            "P[25]: "),
        new Mutation(
            "headers of an earlier network epoch merged",
            "core.merge.MergeRules",
            "peers.removeIf(header -> header.merge().networkEpoch() != networkEpoch);",
            "",
            MERGE_MODEL,
            DIVERGENT_CUTS + "|P5: "),
        new Mutation(
            "accepted cut kept across network epochs",
            "core.merge.MergeRules",
            "0, 0, networkEpochStart, CutId.GENESIS)",
            "0, 0, parent.merge().acceptedCut(), CutId.GENESIS)",
            MERGE_MODEL,
            DIVERGENT_CUTS + "|P5: "),
        new Mutation(
            "network epoch entered before its final cut executes",
            "core.proposal.ProposalValidator",
            "if (networkEpoch > executedNetworkEpoch) { return false;",
            "if (networkEpoch > executedNetworkEpoch) { return true;",
            createProposalDetector("PREMATURE_NETWORK_EPOCH"),
            INVALID_BATCH_PREPARED));
  }

  private static List<Mutation> listSavedDataMutations() {
    Detector coordinator =
        Detector.create(
            "simulator.SavedDataTest", "coordinatorRestoresItsLastCutFromALockAfterAChangeOfTerm");

    return List.of(
        new Mutation(
            "log pruned above the newest snapshot",
            "core.adapter.ChainControlAdapter",
            "heights = point.getHeights();",
            "heights = views.getView().point().getHeights();",
            Detector.create("campaign.CampaignTest", "runOutageSeeds", 5),
            TOO_FEW_COPIES),
        new Mutation(
            "snapshot install drops accepted cuts",
            "core.execution.snapshot.SnapshotRestorer",
            "chains.executeHeldCuts(snapshot.point(), onExecuted)",
            "onExecuted.run()",
            coordinator,
            TOO_FEW_COPIES),
        new Mutation(
            "snapshot install before the entries are flushed",
            "core.execution.snapshot.SnapshotRestorer",
            "writer.flushStores(",
            "environment.scheduler().schedule(0,",
            coordinator,
            TOO_FEW_COPIES),
        new Mutation(
            "snapshot install without a term history",
            "core.execution.CutExecutor",
            "recordTermEnd();",
            "",
            coordinator,
            TOO_FEW_COPIES),
        new Mutation(
            "leader need not start the term history",
            "core.proposal.ProposalValidator",
            "payload.startsTermHistory() || views.hasTermHistory()",
            "true",
            Detector.create(
                "byzantine.TermHistoryStartTest", "leaderThatDoesNotStartTheTermHistoryIsReplaced"),
            "votes for the batch"),
        new Mutation(
            "snapshot install drops a locked proposal",
            "core.chain.ChainStore",
            "append(CertifiedBatch.create(null, proposal));",
            "",
            coordinator,
            TOO_FEW_COPIES),
        new Mutation(
            "removed voter leaves without a handover",
            "core.sync.history.HistoryHandover",
            "hasLeft() && (complete ||",
            "hasLeft() && (true ||",
            Detector.create(
                "simulator.SavedDataTest", "removedVoterStaysUntilItsSuccessorsStoreTheHistory"),
            "canBeSwitchedOff"));
  }

  private static List<Mutation> listRequestMutations() {
    return List.of(
        new Mutation(
            "bank signature not verified",
            "core.verification.RequestChecker",
            "!check.request.isSignedBy(signing, check.bankKey)",
            "false",
            createProposalDetector("FORGED_BANK_SIGNATURE"),
            "P7: .* which no bank signed"),
        new Mutation(
            "too few attestations",
            "core.verification.RequestAttestations",
            "attesterCount >= configuration.getWeakQuorumSize()",
            "attesterCount >= configuration.getFaultTolerance()",
            createProposalDetector("REVOKED_KEY"),
            "votes for the invalid batch"),
        new Mutation(
            "duplicate check skips the index",
            "core.pool.PendingRequest",
            "return TransferIdIndex.isRecorded(getPositions()[index]) || recentIds",
            "return recentIds",
            createProposalDetector("REPLAYED_REQUEST"),
            "P4: "),
        new Mutation(
            "duplicate check skips the same batch",
            "core.pool.BatchMarker",
            "|| !batchKeys.addIfAbsent(keys, listIndex)",
            "",
            createProposalDetector("REQUEST_TWICE_IN_BATCH"),
            "P4: "),
        new Mutation(
            "credit limit skipped",
            "ledger.TransferRules",
            "!accounts.canDebit(payerRow, amount)",
            "false",
            FALSE_REPLIES,
            "P7: .* payable=false"));
  }

  private static List<Mutation> listDivergenceMutations() {
    Detector echo =
        Detector.create(
            "simulator.DivergenceTest",
            "liarThatEchoesDivergedVoterCannotMakeCorrectVotersDiscardState");
    return List.of(
        new Mutation(
            "divergence: f reports dispute the state",
            "core.divergence.ReportTally",
            "configuration.getWeakQuorumSize()",
            "configuration.getFaultTolerance()",
            Detector.create("simulator.DivergenceTest", "toleratedLiarsCauseNoDispute"),
            "RepairRequired"),
        new Mutation(
            "divergence: f + 1 reports are conclusive",
            "core.divergence.ReportTally",
            "own.getQuorumSize()",
            "own.getWeakQuorumSize()",
            echo,
            "P2: |replicas that stopped answering"),
        new Mutation(
            "divergence: one region is a majority",
            "core.divergence.ReportTally",
            "signingIds.size() > 1 &&",
            "",
            echo,
            "P2: |replicas that stopped answering"),
        new Mutation(
            "divergence: stored nodes not compared",
            "storage.entries.SegmentFiles",
            "Arrays.equals(block.copyStoredNodes(end), stored.getNodes())",
            "true",
            Detector.create(
                "simulator.DivergenceTest",
                "historyIsCompleteOnlyOnceTheReplayedEntriesAreComparedWithTheDisk"),
            "files with a wrong stored node"));
  }

  private static List<Mutation> listProofMutations() {
    return List.of(
        new Mutation(
            "receipt with f signatures",
            "protocol.receipt.Statement",
            "configuration.getWeakQuorumSize()",
            "configuration.getFaultTolerance()",
            FALSE_REPLIES,
            "P[13]: "),
        new Mutation(
            "snapshot chunk not verified",
            "core.execution.snapshot.SnapshotDownload",
            "!manifest.isValidChunk(chunkIndex, chunk)",
            "false",
            Detector.create(
                "simulator.LyingSourceSimulationTest",
                "joinerRejectsAnAlteredSnapshotAndFinishesFromAnotherPeer",
                "MERKLE_FRONTIER"),
            "P2: "));
  }

  private static Detector createVotingDetector(String methodName) {
    return Detector.create("byzantine.VotingRuleTest", methodName);
  }

  private static Detector createProposalDetector(String defectName) {
    return Detector.create(
        "byzantine.InvalidProposalTest", "noCorrectVoterPreparesTheBatch", defectName);
  }
}
