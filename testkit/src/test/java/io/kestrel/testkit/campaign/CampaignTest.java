package io.kestrel.testkit.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CampaignTest {
  @Test
  void fixedSeedsKeepEveryPromise() {
    Campaign.Result result = Campaign.runSeeds(1, 200, _ -> {});

    assertThat(result.failureBySeed())
        .as("replay with: kestrel simulate --seeds 1 --first-seed SEED")
        .isEmpty();
    assertThat(result.seedCountByEvent())
        .containsKeys(
            "term_changed", "network_epoch_started", "outcome_conflict", "outcome_refused");
  }

  @Test
  void startThatReadsAnOlderSnapshotIsNotTakenForALoss() {
    assertThat(Campaign.runSeeds(ScenarioKind.OUTAGES, 17_283, 1, _ -> {}).failureBySeed())
        .isEmpty();
  }

  @Test
  void flushAboveAFormerRetentionFloorConfirmsNoLowerEntry() {
    assertThat(Campaign.runSeeds(ScenarioKind.ARCHIVE, 104_141, 1, _ -> {}).failureBySeed())
        .isEmpty();
  }

  @Test
  void stopJustAfterAFullDiskIsNotTakenForAFailure() {
    assertThat(Campaign.runSeeds(ScenarioKind.MIXED, 16_541, 1, _ -> {}).failureBySeed()).isEmpty();
  }

  @Test
  void operatorDoesNotKeepAskingADestroyedRegion() {
    assertThat(Campaign.runSeeds(ScenarioKind.MIXED, 18_725, 1, _ -> {}).failureBySeed()).isEmpty();
  }

  @Test
  void unsyncedCopyOfASyncedBatchIsNotTakenForALoss() {
    assertThat(Campaign.runSeeds(ScenarioKind.MIXED, 27_033, 1, _ -> {}).failureBySeed()).isEmpty();
  }

  @Test
  void clusterCommitsAgainAfterAccidentsOfMembership() {
    Campaign.Result result = Campaign.runSeeds(ScenarioKind.ROTATION, 1, 24, _ -> {});

    assertThat(result.failureBySeed())
        .as("replay with: kestrel simulate --scenario rotation --seeds 1 --first-seed SEED")
        .isEmpty();
    assertThat(result.seedCountByEvent())
        .containsKeys(
            "learner_dies_while_waiting",
            "temporarily_empty_disks",
            "unreachable_joiner",
            "outage_through_changes");
  }

  @Test
  void savedDataSurvivesOutagesAndDestroyedRegions() {
    Campaign.Result result = Campaign.runSeeds(ScenarioKind.OUTAGES, 1, 40, _ -> {});

    assertThat(result.failureBySeed())
        .as("replay with: kestrel simulate --scenario outages --seeds 1 --first-seed SEED")
        .isEmpty();
    assertThat(result.seedCountByEvent())
        .containsKeys(
            "snapshot_installed",
            "fault_blocked_backfill",
            "fault_slow_backfill",
            "member_destroyed",
            "region_destroyed");
  }

  @Test
  void savedDataSurvivesEveryReleaseOfADisk() {
    Campaign.Result result = Campaign.runSeeds(ScenarioKind.HANDOVER, 1, 24, _ -> {});

    assertThat(result.failureBySeed())
        .as("replay with: kestrel simulate --scenario handover --seeds 1 --first-seed SEED")
        .isEmpty();
    assertThat(result.seedCountByEvent())
        .containsKeys(
            "voter_readmitted",
            "learner_falls_behind",
            "leaver_fault_pause",
            "leaver_fault_second_removal")
        .containsEntry("member_destroyed", 24L);
  }

  @Test
  void overloadWithFaultsKeepsThePromises() {
    Campaign.Result result = Campaign.runSeeds(ScenarioKind.OVERLOAD, 1, 6, _ -> {});

    assertThat(result.failureBySeed()).isEmpty();
    assertThat(result.seedCountByEvent()).containsKey("share_imposed");
  }

  @Test
  void regionsCommitByCertifiedRunsWhileOldEntriesAreWithheld() {
    Campaign.Result result = Campaign.runSeeds(ScenarioKind.RUNS, 1, 40, _ -> {});

    assertThat(result.failureBySeed())
        .as("replay with: kestrel simulate --scenario runs --seeds 1 --first-seed SEED")
        .isEmpty();
    assertThat(result.seedCountByEvent()).containsKeys("id_filters_fetched", "id_blocks_requested");
  }

  @Test
  void acceptorsChangeAndOutliveEveryToleratedLoss() {
    Campaign.Result result = Campaign.runSeeds(ScenarioKind.ACCEPTORS, 1, 12, _ -> {});

    assertThat(result.failureBySeed())
        .as("replay with: kestrel simulate --scenario acceptors --seeds 1 --first-seed SEED")
        .isEmpty();
    assertThat(result.seedCountByEvent())
        .containsKeys(
            "acceptor_destroyed",
            "non_acceptor_destroyed",
            "loss_bound_renewed",
            "region_retired",
            "snapshot_installed");
  }

  @Test
  void regionsThatReturnBySnapshotsRecordEachKeyOnce() {
    Campaign.Result result = Campaign.runSeeds(ScenarioKind.COMBINED, 1, 8, _ -> {});

    assertThat(result.failureBySeed())
        .as("replay with: kestrel simulate --scenario combined --seeds 1 --first-seed SEED")
        .isEmpty();
    assertThat(result.seedCountByEvent())
        .containsKeys(
            "snapshot_installed",
            "result_duplicate_alternate_id",
            "result_migrated",
            "result_balance_overflow",
            "lie_unsigned_request");
  }

  @Test
  void regionsRecordEachKeyOnceAfterUniformlyDrawnAbsences() {
    assertThat(Campaign.runSeeds(ScenarioKind.ABSENCES, 1, 4, _ -> {}).failureBySeed())
        .as("replay with: kestrel simulate --scenario absences --seeds 1 --first-seed SEED")
        .isEmpty();
  }

  /** A detector of {@code MutationTest}, which stops at the first failure. */
  void runCombinedSeeds(int firstSeed, int seedStep, int seedCount) {
    for (int index = 0; index < seedCount; index++) {
      new CombinedScenario(firstSeed + (long) index * seedStep).run();
    }
  }

  @Test
  void archivesLoseNothingUnderFaults() {
    Campaign.Result result = Campaign.runSeeds(ScenarioKind.ARCHIVE, 1, 20, _ -> {});

    assertThat(result.failureBySeed())
        .as("replay with: kestrel simulate --scenario archive --seeds 1 --first-seed SEED")
        .isEmpty();
    assertThat(result.seedCountByEvent())
        .containsKeys("archived_run_dropped", "archive_damaged", "archive_read_forwarded");
  }

  /** A detector of {@code MutationTest}, which stops at the first failure. */
  void runArchiveSeeds(int seedCount) {
    for (long seed = 1; seed <= seedCount; seed++) {
      new ArchiveScenario(seed).run();
    }
  }

  /** The same for three seeds that end with one kind of retirement. */
  void runArchiveRetirements(int firstSeed, int step) {
    for (int index = 0; index < 3; index++) {
      new ArchiveScenario(firstSeed + (long) index * step).run();
    }
  }

  @Test
  void settlementKeepsItsInvariantsUnderFaults() {
    Campaign.Result result = Campaign.runSeeds(ScenarioKind.SETTLEMENT, 1, 20, _ -> {});

    assertThat(result.failureBySeed())
        .as("replay with: kestrel simulate --scenario settlement --seeds 1 --first-seed SEED")
        .isEmpty();
    assertThat(result.seedCountByEvent())
        .containsKeys(
            "commit_ok",
            "commit_reservation_not_open",
            "reservation_read_expired",
            "group_group_settled",
            "group_insufficient_funds",
            "group_read_expired",
            "return_ok",
            "return_return_exceeds_original");
  }

  @Test
  void banksMoveUnderFaults() {
    assertThat(Campaign.runSeeds(ScenarioKind.MOVES, 1, 24, _ -> {}).failureBySeed())
        .as("replay with: kestrel simulate --scenario moves --seeds 1 --first-seed SEED")
        .isEmpty();
  }

  /** Detects the mutations of settlement, and stops at the first failure. */
  void runSettlementSeeds(int seedCount) {
    for (long seed = 1; seed <= seedCount; seed++) {
      ScenarioKind.SETTLEMENT.createScenario(seed).run();
    }
  }

  /** A detector of {@code MutationTest}, which stops at the first failure. */
  void runHandoverSeeds(int seedCount) {
    for (long seed = 1; seed <= seedCount; seed++) {
      new HandoverScenario(seed).run();
    }
  }

  /** A detector of {@code MutationTest}, which stops at the first failure. */
  void runOutageSeeds(int seedCount) {
    for (long seed = 1; seed <= seedCount; seed++) {
      new OutageScenario(seed).run();
    }
  }

  @Test
  void eachPaymentHasOneOutcomeUnderAllItsKeys() {
    Campaign.Result result = Campaign.runSeeds(ScenarioKind.IDENTITY, 1, 24, _ -> {});

    assertThat(result.failureBySeed())
        .as("replay with: kestrel simulate --scenario identity --seeds 1 --first-seed SEED")
        .isEmpty();
    assertThat(result.seedCountByEvent())
        .containsKeys(
            "result_duplicate_id",
            "result_duplicate_alternate_id",
            "result_cancelled",
            "result_migrated",
            "payment_found",
            "payment_refused_not_migrated");
  }

  /** A detector of {@code MutationTest}, which stops at the first failure. */
  void runIdentitySeeds(int seedCount) {
    for (long seed = 1; seed <= seedCount; seed++) {
      new IdentityScenario(seed).run();
    }
  }

  @Test
  void seedReplaysExactly() {
    RandomScenario first = new RandomScenario(7);
    RandomScenario second = new RandomScenario(7);

    first.run();
    second.run();

    assertThat(second.getSimulation().getEvents().getScheduledCount())
        .isEqualTo(first.getSimulation().getEvents().getScheduledCount());
    assertThat(second.getSimulation().getLog().formatRecentLines())
        .isEqualTo(first.getSimulation().getLog().formatRecentLines());
  }
}
