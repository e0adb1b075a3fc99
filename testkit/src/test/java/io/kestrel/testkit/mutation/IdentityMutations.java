package io.kestrel.testkit.mutation;

import java.util.List;

/** The injected bugs in the rules that give a payment one outcome under all of its keys. */
final class IdentityMutations {
  private static final Detector CAMPAIGN =
      Detector.create("campaign.CampaignTest", "runIdentitySeeds", 2);

  private IdentityMutations() {}

  static List<Mutation> listMutations() {
    return List.of(
        new Mutation(
            "identity: alternate ID not marked",
            "core.pool.BatchMarker",
            "if (pending.isRecorded(offset, recentIds)",
            "if (keyIndex == 0 && pending.isRecorded(offset, recentIds)",
            CAMPAIGN,
            "P4: "),
        new Mutation(
            "identity: second UETR not marked",
            "core.pool.BatchMarker",
            "markUetrLinks(request, index, indexedLinkKeys, marks);",
            "",
            Detector.create(
                "simulator.PaymentIdentityTest", "secondUetrOfAPaymentWithOnlyATxIdIsAConflict"),
            "P4: "),
        new Mutation(
            "identity: duplicate entry taken for the outcome",
            "client.PaymentResolver",
            "result == ResultCode.DUPLICATE_ID || result == ResultCode.DUPLICATE_ALTERNATE_ID",
            "result == null",
            CAMPAIGN,
            "P1: "),
        new Mutation(
            "identity: one voter turns the history check off",
            "client.internal.submission.BankQueue",
            "return !mayHaveHistory();",
            "return true;",
            Detector.create("simulator.FalseHistoryHintTest", "oneVoterCannotHideAnOldPayment"),
            "position of the resend"),
        new Mutation(
            "identity: old request after a migration in the same batch",
            "core.pool.BatchMarker",
            "migratingBankIds.add(pending.getBankId());",
            "",
            Detector.create(
                "byzantine.OutdatedRequestTest",
                "noVoterPreparesAnOldRequestAfterAMigration",
                "SAME_BATCH"),
            "votes for the old request|P4: "),
        new Mutation(
            "identity: old request after a certified migration",
            "core.admission.AdmissionPolicy",
            "header.isLegacy() && migrationHeightsByBank.containsKey(header.bankId())",
            "false",
            Detector.create(
                "byzantine.OutdatedRequestTest",
                "noVoterPreparesAnOldRequestAfterAMigration",
                "CERTIFIED"),
            "votes for the old request|P4: "));
  }
}
