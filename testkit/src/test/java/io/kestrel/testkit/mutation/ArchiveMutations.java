package io.kestrel.testkit.mutation;

import java.util.List;

/** The injected bugs in the rules by which a region archives and drops history. */
final class ArchiveMutations {
  private static final Detector CAMPAIGN =
      Detector.create("campaign.CampaignTest", "runArchiveSeeds", 8);
  private static final String EARLY_DROP = "P1: a replica of .* drops the positions below";

  private ArchiveMutations() {}

  static List<Mutation> listMutations() {
    return List.of(
        new Mutation(
            "archive: one region's record allows a drop",
            "ledger.HistoryRules",
            ".min()",
            ".max()",
            CAMPAIGN,
            EARLY_DROP),
        new Mutation(
            "archive: the own region's record alone allows a drop",
            "ledger.HistoryRules",
            "Math.min(heldSize, expiredSize)",
            "Math.min(cluster.history.heldSize(), expiredSize)",
            Detector.create("simulator.ArchiveTest", "regionDropsNothingThatAnotherLacks"),
            EARLY_DROP),
        new Mutation(
            "archive: a failed read-back is signed",
            "core.archive.HistorySigner",
            "onFinished.accept(false);",
            "onFinished.accept(true);",
            createFaultDetector("runLyingSegmentUploader"),
            "recorded ranges"),
        new Mutation(
            "archive: a liar's short ranges are signed",
            "core.archive.RangePolicy",
            "computeTargetSize() - range.end() <= getMaxEntryCount()",
            "true",
            createFaultDetector("votersSignNoShortRangeWhileABacklogRemains"),
            "responses"),
        new Mutation(
            "archive: an unsafe store is used",
            "core.archive.ArchiveSync",
            "local.isComplete() && monitor.getProblem().isEmpty()",
            "local.isComplete()",
            createFaultDetector("runSharedStore"),
            "held size"),
        new Mutation(
            "archive: a damaged one allows a retirement",
            "core.sync.history.StoredHistory",
            "readBacks.isArchiveIntact()",
            "true",
            createFaultDetector("regionWithTheLastCopyIsNotRetiredBeforeTheRefill"),
            "retirement"),
        new Mutation(
            "archive: an unread one releases a retired region",
            "core.sync.history.StoredHistory",
            "readBacks.isReadBackComplete(requester, ledgerSize)",
            "true",
            Detector.create(
                "simulator.ArchiveReleaseTest", "retiredRegionIsReleasedOnlyAfterAFullReadBack"),
            "read back"),
        new Mutation(
            "archive: an unread one releases a silent voter",
            "core.archive.DepartureCheck",
            "!departure.awaitsArchive()",
            "true",
            Detector.create(
                "simulator.ArchiveReleaseTest", "silentVoterIsReleasedOnlyAfterAFullReadBack"),
            "read back"),
        new Mutation(
            "archive: a record alone allows a deletion",
            "core.archive.HistoryPruner",
            "outcome.value() != null",
            "true",
            createFaultDetector("voterWithTheLastCopyKeepsItUntilTheArchiveHasIt", false),
            "the last copy"),
        new Mutation(
            "archive: the last copy's disk is released",
            "core.sync.history.HistoryHandover",
            "holdsExpiredData.getAsBoolean()",
            "false",
            createFaultDetector("removedVoterWithTheLastCopyIsNotReleased"),
            "released"),
        new Mutation(
            "archive: the bytes of a failed sync are trusted",
            "storage.DirectoryStorage",
            ".forEach(directory::reloadFromDisk)",
            ".forEach(_ -> {})",
            Detector.create(
                "disk.EntryStoreTest", "entriesOfAFailedSyncAreWrittenAgainAfterARestart"),
            "the entries from position=10 .* are missing or damaged"),
        new Mutation(
            "archive: an unreadable object is not damaged",
            "core.archive.RangeVerifier",
            "store.readOwner() == null",
            "true",
            CAMPAIGN,
            "every archive is intact"),
        new Mutation(
            "archive: a release needs no read-back of the disks",
            "core.archive.DiskReadBack",
            "isJoining || (successor",
            "true || (successor",
            Detector.create(
                "simulator.DiskReadBackTest", "retiredRegionIsReleasedOnlyAfterTheRepair"),
            "serves every entry|is complete"),
        new Mutation(
            "archive: the campaign releases a region before the read-back of the archives",
            "core.archive.Departure",
            "verifiedArchiveSize != DepartureEvidence.ALL_VERIFIED",
            "false",
            Detector.create("campaign.CampaignTest", "runArchiveRetirements", 8, 12),
            "was released.*unread|every archive is intact"),
        new Mutation(
            "archive: the campaign releases a region before the read-back of the disks",
            "core.archive.DiskReadBack",
            "isJoining || (successor",
            "true || (successor",
            Detector.create("campaign.CampaignTest", "runArchiveRetirements", 11, 6),
            "was released.*noticed"),
        new Mutation(
            "archive: a read-back from before a cancellation counts",
            "core.archive.DepartureTracker",
            "sharedDeparture = null;",
            "",
            Detector.create(
                "simulator.DiskReadBackTest",
                "readBackForOneCancelledLearnerDoesNotReleaseTheNext"),
            "to be false"),
        new Mutation(
            "archive: a read-back for a former member follows each backfill",
            "core.archive.DepartureCheck",
            "diskReadBack.isJoining()",
            "false",
            Detector.create(
                "simulator.DiskReadBackTest",
                "backfillOfANewVoterCountsForAFormerMemberThatAsksLater"),
            "expected"),
        new Mutation(
            "archive: the status omits the read-back of the disks",
            "core.execution.sync.StateSync",
            "archiveSync.countUnverifiedDiskEntries()",
            "0",
            Detector.create(
                "simulator.DiskReadBackTest", "statusReleasesARetiredRegionOnlyAfterTheRepair"),
            "serves every entry|is complete"),
        new Mutation(
            "archive: a release ignores the other regions",
            "core.archive.DepartureCheck",
            "return deletableSize >= getFloor();",
            "return true;",
            Detector.create(
                "simulator.ArchiveReleaseTest",
                "silentVoterIsNotReleasedWhileAnotherRegionsStoreIsDown"),
            "progress"),
        new Mutation(
            "archive: whole runs delay a joiner's writes",
            "core.sync.history.RunBackfill",
            "sources.isReceivingEntriesOrFilters()",
            "false",
            Detector.create(
                "simulator.CertifiedRunTest",
                "joinerRequestsWholeRunsOnlyAfterTheEntriesThatItsWritesNeed"),
            "to contain only"),
        new Mutation(
            "archive: a flush from before a repair counts",
            "core.sync.history.StoredHistory",
            "durableRevision == computeRevision()",
            "true",
            Detector.create("simulator.StoredHistoryTest", "flushFromBeforeARepairConfirmsNothing"),
            "confirmation"),
        new Mutation(
            "archive: one voter's balance index counts",
            "core.archive.PartVote",
            ">= configuration.getWeakQuorumSize()",
            ">= 1",
            Detector.create(
                "simulator.ArchiveTest",
                "joinerGetsPastBalancesFromItsPeersOrFromTheArchive",
                true),
            "balance sample|the joiner's index"));
  }

  private static Detector createFaultDetector(String methodName, Object... arguments) {
    return Detector.create("simulator.ArchiveFaultTest", methodName, arguments);
  }
}
