package io.kestrel.paymentfiles;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.PaymentKeys;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.protocol.transfer.Transfer;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files of a bank for which an earlier release has paid. The first run migrates it. */
class MigratedBankTest extends FileScenario {

  @Test
  void sendsNoBatchRowThatAnEntryWithoutDetailsMayBe() {
    recordFirstReleaseRow(5_00);

    assertThat(submitBatch(",Anna", ",Zoe")).isEqualTo("1 pending pending");
    assertThat(ledger.listPayments()).hasSize(1);
    assertThat(lastRun.resultFile())
        .content()
        .contains(ledger.listPayments().getFirst().getTransfer().id().toString());
  }

  @Test
  void findsEditedBatchOfTheFirstReleaseDespiteSkipHistory() {
    recordFirstReleaseRow(5_00);

    assertThat(
            submitFile(
                "batch.csv",
                "from,to,amount,currency\n1,3,5.50,EUR\n",
                "--batch=payroll",
                "--skip-history"))
        .isEqualTo("1 pending");
  }

  @Test
  void keepsFailureOfTheFirstReleaseFinalWhenResendDropsUetr() {
    recordReleasedMessage(
        /* isFirstRelease= */ true,
        SimulatedRun.formatTransaction("TX-1", UETR, SimulatedLedger.UNKNOWN_ACCOUNT, 5, "rent"));
    assertThat(
            submitMessage(
                SimulatedRun.formatTransaction(
                    "TX-1", null, SimulatedLedger.UNKNOWN_ACCOUNT, 5, "rent")))
        .isEqualTo("1 pending");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void namesPaymentOfTheFirstReleaseWhoseTxIdAnotherPaymentUsed(boolean hasOtherUetr) {
    recordReleasedTransaction(/* isFirstRelease= */ true, "TX-1", UETR);
    submitMessage(
        SimulatedRun.formatTransaction("TX-1", hasOtherUetr ? OTHER_UETR : null, 3, 6, "fee"));

    assertThat(submitTransaction("TX-1", null, "rent")).isEqualTo("1 pending");
    assertThat(lastRun.resultFile()).content().contains(UETR.toString());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void namesTenOfManyEqualPaymentsAndStatesThatMoreExist(boolean isFirstRelease)
      throws IOException {
    for (int month = 1; month <= 12; month++) {
      recordReleasedTransaction(isFirstRelease, "TX-" + month, null);
    }

    submitTransaction("TX-13", isFirstRelease ? null : UETR, "rent");

    assertThat(Files.readString(lastRun.resultFile()).replaceAll("</AddtlInf>\\s*<AddtlInf>", " "))
        .contains(
            ledger.listPayments().stream()
                .skip(2)
                .map(entry -> entry.getTransfer().id().toString())
                .toList())
        .contains("and of 2 earlier payments");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void namesEveryEqualPaymentOfAnEarlierRelease(boolean isFirstRelease) {
    List<String> transactionIds = List.of("TX-1", "TX-2");
    transactionIds.forEach(id -> recordReleasedTransaction(isFirstRelease, id, null));

    submitTransaction("TX-3", isFirstRelease ? null : UETR, "rent");

    assertThat(ledger.listPayments()).hasSize(2);
    assertThat(lastRun.resultFile())
        .content()
        .contains(
            transactionIds.stream()
                .map(id -> PaymentKeys.deriveFromTransactionId(id).toString())
                .toList());
  }

  @ParameterizedTest
  @CsvSource({
    "UTF-8,„Weiß“,„Weiß“",
    "windows-1252,„Weiß“,„Wei\u07d3",
    "windows-1252,José,Jos\ufffd"
  })
  void recognizesDetailsAsTheSecondReleaseDecodedThem(
      Charset charset, String name, String decodedName) {
    recordSecondReleaseRow(decodedName);
    byte[] bytes =
        ("from,to,amount,currency,name\n1,3,5,EUR,Mei\n1,3,5,EUR," + name).getBytes(charset);

    assertThat(
            SimulatedRun.submitFile(
                    nextClient, directory.resolve("batch.csv"), bytes, "--batch=payroll")
                .formatStatuses())
        .isEqualTo("1 settled already_settled");
  }

  @Test
  void keepsTheFirstReleaseFromPayingAnEditedBatch() {
    submitBatch(",Zoe");
    recordFirstReleaseRow(5_50);

    assertThat(ledger.listPayments()).hasSize(1);
  }

  @Test
  void sendsNoEditedRowOfTheFirstReleaseWhoseOldAmountAnotherRowHas() {
    recordFirstReleaseRow(5_00);

    assertThat(submitAmounts("6.00,Anna", "5.00,Mei")).isEqualTo("1 pending pending");
    assertThat(submitAmounts("5.00,Mei", "6.00,Anna")).isEqualTo("1 pending pending");
    assertThat(lastRun.resultFile()).content().contains("--unchanged");
    assertThat(ledger.listPayments()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {18, 1025, 16_384})
  void sendsNoEditedRowThatTheFirstReleasePaidAfterManyUnpaidOnes(int occurrence) {
    recordFirstReleaseRow(5_00, occurrence);

    assertThat(submitAmounts("6.00,Anna")).isEqualTo("1 pending");
    assertThat(submitAmounts("5.00,Anna")).isEqualTo("1 pending");
    assertThat(ledger.listPayments()).hasSize(1);
  }

  @Test
  void findsEditedRowAfterManyUnpaidOnesDespiteLaterPayments() {
    recordFirstReleaseRow(5_00, 18);
    for (int index = 0; index < 600; index++) {
      UUID id = TransferIds.deriveFromColumn("PAY-" + index);
      nextClient.submitLegacyTransfer(new Transfer(id, 1, 3, 10_00 + index, "EUR", new byte[0]));
    }

    assertThat(submitAmounts("6.00,Anna")).isEqualTo("1 pending");
  }

  @Test
  void paysBatchWhoseContentTheFirstReleasePaidUnderAnotherName() {
    recordFirstReleaseRow(5_00, 18);

    assertThat(submitFile("batch.csv", formatCsv("note", "Anna"), "--batch=bonus"))
        .isEqualTo("0 settled");
  }

  @Test
  void sendsNoEditedRowsOfWhichTheFirstReleasePaidOnlyTheSecond() {
    recordFirstReleaseRow(5_00, 2);

    assertThat(submitAmounts("6.00,Anna", "6.00,Mei")).isEqualTo("1 pending pending");
    assertThat(submitAmounts("5.00,Anna", "6.00,Mei")).startsWith("1 ").doesNotContain("settled");
    assertThat(ledger.listPayments()).hasSize(1);
  }

  @Test
  void extendsBatchOfTheFirstReleaseThatHasNoDetails() {
    recordFirstReleaseRow(5_00);

    assertThat(submitAmounts("6.00,", "5.00,")).isEqualTo("1 settled already_settled");
  }

  @Test
  void sendsNoEditedRowOfTheSecondReleaseWhoseOldAmountAnotherPeriodHas() {
    recordSecondReleaseRow("2027.1");

    assertThat(submitAmounts("6.00,2027.1", "5.00,2027.10")).isEqualTo("1 pending pending");
    assertThat(submitAmounts("5.00,2027.10", "5.00,2027.1")).isEqualTo("1 pending pending");
    assertThat(submitAmounts("6.00,January", "5.00,2027.10")).isEqualTo("1 pending pending");
  }

  @Test
  void extendsBatchOfTheSecondReleaseWhosePaidRowsHaveNoFractions() {
    recordSecondReleaseRow("Anna");

    assertThat(submitAmounts("5.00,7.50", "5.00,Anna")).isEqualTo("1 settled already_settled");
  }

  @Test
  void neverPassesOtherTrailingZerosThanTheSecondReleasePaid() {
    recordSecondReleaseRow("2027.1");
    assertThat(submitAmounts("5.00,2027.10")).isEqualTo("1 already_settled");
    assertThat(lastRun.resultFile()).content().contains("it may be another payment");
  }

  @Test
  void finishesUnchangedBatchOfTheFirstRelease() {
    recordFirstReleaseRow(5_00);
    String text = formatCsv("note", "Zoe", "Anna", "Mei");

    assertThat(submitFile("batch.csv", text, "--batch=payroll", "--unchanged"))
        .isEqualTo("1 already_settled settled settled");
    assertThat(submitFile("batch.csv", text, "--batch=payroll"))
        .isEqualTo("1 already_settled already_settled already_settled");
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void recognizesResendOfSecondReleasePaymentOnlyWithItsSharedTxId(boolean hasFirstUetr) {
    recordReleasedMessage(
        /* isFirstRelease= */ false,
        SimulatedRun.formatTransaction("TX-1", hasFirstUetr ? UETR : null, 3, 6, "rent"));
    recordSecondReleaseTransaction("TX-1", OTHER_UETR, "fee");

    assertThat(submitTransaction("TX-9", OTHER_UETR, "fee")).isEqualTo("1 pending");
    assertThat(submitTransaction("TX-9", OTHER_UETR, "fee")).isEqualTo("1 pending");
    assertThat(submitTransaction("TX-9", null, "fee")).isEqualTo("1 pending");
    assertThat(submitTransaction("TX-9", OTHER_UETR, "tax")).isEqualTo("1 pending");
    assertThat(submitTransaction("TX-1", OTHER_UETR, "fee")).isEqualTo("0 already_settled");
    assertThat(ledger.listPayments()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void sendsNoTxIdThatTheSecondReleaseAddedToAPaymentWithSharedTxId(boolean hasFirstUetr) {
    recordReleasedMessage(
        /* isFirstRelease= */ false,
        SimulatedRun.formatTransaction("TX-1", hasFirstUetr ? UETR : null, 3, 6, "rent"));
    recordSecondReleaseTransaction("TX-1", OTHER_UETR, "fee");

    assertThat(submitTransaction("TX-9", null, "fee")).isEqualTo("1 pending");
    assertThat(lastRun.resultFile()).content().contains(OTHER_UETR.toString());
    assertPaidOnlyAfterDecision("TX-8", null, "tax");
    assertPaidOnlyAfterDecision("TX-7", UUID.randomUUID(), "fee");
  }

  @Test
  void sendsNoTxIdThatTheSecondReleaseAddedToAFailedTransaction() {
    ledger.paymentResult = ResultCode.INSUFFICIENT_FUNDS;
    recordSecondReleaseTransaction("TX-1", UETR, "rent");
    recordSecondReleaseTransaction("TX-4", null, "rent");
    ledger.paymentResult = ResultCode.OK;

    assertThat(submitTransaction("TX-2", null, "rent")).isEqualTo("1 pending");
    assertPaidOnlyAfterDecision("TX-3", OTHER_UETR, "rent");
  }

  @Test
  void sendsNoResendThatKeepsOnlyTheTxIdOfAPendingTransaction() {
    recordSecondReleaseTransaction("TX-1", null, "rent");
    submitTransaction("TX-2", UETR, "rent");

    assertThat(submitTransaction("TX-2", null, "rent")).isEqualTo("1 pending");
  }

  @Test
  void sendsNoRewrittenResendOfAPendingTransactionAfterItsUetrIsClaimed() {
    recordSecondReleaseTransaction("TX-1", null, "2027-01-07");
    submitTransaction("TX-2", UETR, "2027-01-07");
    assertThat(submitTransaction("TX-1", UETR, "2027-01-07")).isEqualTo("1 already_settled");

    assertThat(submitTransaction("TX-2", null, "07.01.2027")).isEqualTo("1 pending");
    assertThat(submitTransaction("TX-2", UETR, "2027-01-07")).isEqualTo("1 already_settled");
    assertThat(submitTransaction("TX-2", null, "2027-01-07")).isEqualTo("1 already_settled");
    assertThat(ledger.listPayments()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void paysPendingTransactionOnceWithSkipHistory(boolean keepsUetr) {
    recordSecondReleaseTransaction("TX-1", null, "rent");
    assertThat(submitTransaction("TX-2", UETR, "rent")).isEqualTo("1 pending");
    assertThat(submitTransaction("TX-2", null, "rent")).isEqualTo("1 pending");
    String message =
        SimulatedRun.formatMessage(
            List.of(SimulatedRun.formatTransaction("TX-2", keepsUetr ? UETR : null, 3, 5, "rent")));

    assertThat(submitFile("message.xml", message, "--skip-history")).isEqualTo("0 settled");
    assertThat(submitTransaction("TX-2", null, "rent")).endsWith(" already_settled");
    assertThat(submitTransaction("TX-2", UETR, "rent")).endsWith(" already_settled");
    assertThat(ledger.listPayments()).hasSize(2);
  }

  @Test
  void paysOtherAmountUnderTheTxIdOfAPendingTransaction() {
    recordSecondReleaseTransaction("TX-1", null, "rent");
    submitTransaction("TX-2", UETR, "rent");

    assertThat(submitMessage(SimulatedRun.formatTransaction("TX-2", null, 3, 6, "rent")))
        .isEqualTo("0 settled");
  }

  @Test
  void advisesPayingTheReplacementOfAFailedCandidate() {
    ledger.paymentResult = ResultCode.INSUFFICIENT_FUNDS;
    recordSecondReleaseTransaction(null, UETR, "rent");
    ledger.paymentResult = ResultCode.OK;

    assertThat(submitTransaction("TX-2", null, "rent")).isEqualTo("1 pending");
    assertThat(readJoinedResult()).contains("not paid: insufficient_funds", "--new-payment");
  }

  @Test
  void listsFailedAndSettledCandidatesOfAResendThatDropsItsUetr() {
    ledger.paymentResult = ResultCode.INSUFFICIENT_FUNDS;
    recordSecondReleaseTransaction(null, OTHER_UETR, "rent");
    ledger.paymentResult = ResultCode.OK;
    recordSecondReleaseTransaction("TX-1", null, "rent");
    submitTransaction("TX-2", UETR, "rent");

    assertThat(submitTransaction("TX-2", null, "rent")).isEqualTo("1 pending");
    assertThat(readJoinedResult())
        .contains(
            OTHER_UETR.toString(),
            PaymentKeys.deriveFromTransactionId("TX-1").toString(),
            "(settled on",
            "(not paid: insufficient_funds");
  }

  @Test
  void recognizesResendOfFailedTransactionThatTheSecondReleasePaidWithAUetr() {
    ledger.paymentResult = ResultCode.INSUFFICIENT_FUNDS;
    recordSecondReleaseTransaction("TX-1", null, "rent");
    recordSecondReleaseTransaction("TX-2", null, "rent");
    ledger.paymentResult = ResultCode.OK;
    recordSecondReleaseTransaction("TX-1", UETR, "rent");

    assertThat(submitTransaction("TX-1", null, "rent")).isEqualTo("1 already_settled");
    assertThat(lastRun.rows().getFirst().transferId()).isEqualTo(UETR);
    assertThat(submitTransaction("TX-2", null, "rent")).isEqualTo("1 failed");
    assertThat(ledger.listPayments()).hasSize(3);
  }

  @Test
  void sendsNoUetrThatTheSecondReleaseMayHaveAdded() {
    recordSecondReleaseTransaction("TX-1", null, "rent");

    assertThat(submitTransaction(null, UETR, "rent")).isEqualTo("1 pending");
    assertThat(submitTransaction("TX-2", UETR, "rent")).isEqualTo("1 pending");
    assertThat(submitTransaction("TX-1", UETR, "rent")).isEqualTo("1 already_settled");
    assertThat(submitTransaction("TX-2", UETR, "rent")).isEqualTo("1 already_settled");
    assertThat(ledger.listPayments()).hasSize(1);
    assertPaidOnlyAfterDecision("TX-3", OTHER_UETR, "fee");
  }

  @Test
  void sendsNoRewrittenResendWithAUetrThatTheSecondReleaseAdded() {
    recordSecondReleaseTransaction("TX-1", null, "2027-01-07");

    assertThat(submitTransaction("TX-2", UETR, "07.01.2027")).isEqualTo("1 pending");
    assertThat(lastRun.resultFile()).content().contains("--new-payment");
    assertThat(ledger.listPayments()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void sendsNoResendWithAnAddedUetrAndADateAfterTheUpgrade(boolean isFirstRelease) {
    ledger.chainTime = Instant.parse("2025-01-08T00:00:00Z");
    recordReleasedTransaction(isFirstRelease, "TX-1", null);

    assertThat(submitFebruaryTransaction("TX-2", UETR)).isEqualTo("1 pending");
    assertThat(submitFebruaryTransaction(null, UETR)).isEqualTo("1 pending");
    assertThat(ledger.listPayments()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void paysRecurringTransactionThatAReleasePaidUnderAnotherUetr(boolean isFirstRelease) {
    ledger.chainTime = Instant.parse("2025-01-08T00:00:00Z");
    recordReleasedTransaction(isFirstRelease, null, OTHER_UETR);

    assertPaidOnlyAfterDecision("TX-2", UETR, "February");
  }

  @ParameterizedTest
  @CsvSource(
      value = {"TX-1,2027-01-07", "TX-1,07.01.2027", "none,2027-01-07"},
      nullValues = "none")
  void sendsNoTxIdThatTheSecondReleaseMayHaveSeenInAResend(String transactionId, String note) {
    recordSecondReleaseTransaction(transactionId, UETR, "2027-01-07");

    assertThat(submitTransaction("TX-2", null, note)).isEqualTo("1 pending");
    assertThat(submitTransaction("TX-2", UETR, "2027-01-07")).isEqualTo("0 already_settled");
    assertThat(submitTransaction("TX-2", null, "2027-01-07")).isEqualTo("1 already_settled");
    assertThat(ledger.listPayments()).hasSize(1);
  }

  @Test
  void paysRecurringTransactionThatTheSecondReleasePaidUnderAnotherTxId() {
    recordSecondReleaseTransaction("TX-1", null, "rent");

    assertPaidOnlyAfterDecision("TX-2", null, "rent");
  }

  @Test
  void recognizesAddedUetrOfRecurringTransactionThatAReleaseAlsoPaid() {
    recordSecondReleaseTransaction("TX-1", null, "January");
    assertPaidOnlyAfterDecision("TX-2", null, "February");

    assertThat(submitTransaction("TX-2", UETR, "February")).isEqualTo("1 already_settled");
  }

  @Test
  void sendsNoRewrittenResendAfterAnotherPaymentIsResentWithItsTxId() {
    recordSecondReleaseTransaction("TX-1", null, "2027-01-07");
    recordSecondReleaseTransaction("TX-2", OTHER_UETR, "2027-01-07");
    submitTransaction("TX-1", OTHER_UETR, "2027-01-07");

    assertThat(submitTransaction("TX-3", UETR, "07.01.2027")).isEqualTo("1 pending");
  }

  @Test
  void sendsNoRewrittenResendOfATxIdWhoseHashIsAUetr() {
    String transactionId =
        IntStream.range(0, 1000)
            .mapToObj(index -> "TX-" + index)
            .filter(text -> TransferIds.isUetr(PaymentKeys.deriveFromTransactionId(text)))
            .findFirst()
            .orElseThrow();
    recordSecondReleaseTransaction(transactionId, null, "2027-01-07");
    submitTransaction(null, UETR, "07.01.2027");

    assertThat(ledger.listPayments()).hasSize(1);
  }

  @Test
  void paysCopyOfSecondReleaseTransactionWithSkipHistory() {
    recordSecondReleaseTransaction("TX-1", null, "rent");
    String message =
        SimulatedRun.formatMessage(
            List.of(SimulatedRun.formatTransaction("TX-2", UETR, 3, 5, "rent")));

    assertThat(submitFile("message.xml", message, "--skip-history")).isEqualTo("0 settled");
  }

  @Test
  void paysNoResendOfTheFirstReleaseAfterAnotherPaymentReusedItsTxId() {
    recordReleasedTransaction(/* isFirstRelease= */ true, "TX-1", null);
    submitTransaction("TX-1", OTHER_UETR, "fee");

    assertThat(submitTransaction("TX-1", UETR, "rent")).isEqualTo("1 already_settled");
    assertThat(ledger.listPayments()).hasSize(1);
  }

  @Test
  void sendsNoUetrThatMayHaveBeenAddedToAPaymentOfTheFirstRelease() {
    recordReleasedMessage(
        /* isFirstRelease= */ true,
        SimulatedRun.formatTransaction("TX-1", null, 3, 5, "rent").replace("NOTPROVIDED", "INV-1"));
    String transaction = SimulatedRun.formatTransaction("TX-2", UETR, 3, 5, "rent");

    assertThat(submitMessage(transaction.replace("NOTPROVIDED", "INV-1"))).isEqualTo("1 pending");
    assertThat(submitMessage(transaction.replace("NOTPROVIDED", "INV-2"))).isEqualTo("0 settled");
  }

  @Test
  void paysSecondUetrAfterTheSecondReleaseAddedTheFirst() {
    recordSecondReleaseTransaction("TX-1", null, "rent");

    ledger.keyPolicy = KeyPolicy.UETR_ONLY;
    assertPaidOnlyAfterDecision("TX-1", OTHER_UETR, "rent");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void holdsTheTxIdOfAPaymentWithoutUetrWhateverTheOptions(boolean isFirstRelease) {
    recordReleasedTransaction(isFirstRelease, "TX-1", null);
    ledger.keyPolicy = KeyPolicy.UETR_ONLY;
    String resend =
        SimulatedRun.formatMessage(
            List.of(SimulatedRun.formatTransaction("TX-1", UETR, 3, 5, "rent")));

    assertThat(submitFile("message.xml", resend, "--skip-history")).isEqualTo("1 pending");
    assertThat(submitFile("message.xml", resend.replace("NOTPROVIDED", "E2E")))
        .isEqualTo("1 pending");
    assertThat(ledger.listPayments()).hasSize(1);
    assertThat(submitFile("message.xml", resend, "--new-payment=" + UETR)).isEqualTo("0 settled");
  }

  @Test
  void holdsABatchWhoseRowWasCancelledByTheIdOfAnEarlierResult() {
    recordSecondReleaseTransaction("TX-1", UETR, "rent");
    nextClient.readStatus();
    UUID secondRowId = TransferIds.deriveFromBatch("PAYROLL", "1,3,500,EUR", 2);
    nextClient.submit(Transfer.createCancellation(secondRowId, null)).join();

    assertThat(submitBatch(",Anna", ",Bob", ",Carl")).isEqualTo("1 pending pending pending");
    assertThat(readJoinedResult()).contains("gave to line 3");
    assertThat(submitBatch(",Anna", ",Carl")).isEqualTo("1 pending pending");
    assertThat(ledger.listPayments()).hasSize(1);
  }

  @Test
  void recognizesAPaidTransactionThatGainsItsRequiredAgents() {
    recordSecondReleaseTransaction("TX-1", UETR, "rent");
    String corrected =
        SimulatedRun.formatTransaction("TX-1", UETR, 3, 5, "rent")
            .replace("<FinInstnId/>", "<FinInstnId><BICFI>AAAADEF0</BICFI></FinInstnId>");

    assertThat(submitMessage(corrected)).isEqualTo("1 already_settled");
    assertThat(submitMessage(corrected.replace("rent", "tax"))).isEqualTo("1 conflict");
    assertThat(ledger.listPayments()).hasSize(1);
  }

  @Test
  void paysNewUetrBesideAnEqualPaymentThatHadAUetr() {
    recordSecondReleaseTransaction("TX-1", UETR, "rent");
    assertThat(submitTransaction("TX-2", OTHER_UETR, "rent")).isEqualTo("0 settled");
  }

  @Test
  void sendsOnlyCsvWithIdsFromAMachineWithoutTheIndex() {
    recordSecondReleaseTransaction("TX-1", null, "rent");
    nextClient.lacksIndex = true;
    assertThat(submitTransaction(null, UETR, "rent")).isEqualTo("1 pending");
    assertThat(readJoinedResult()).contains("run 'kestrel bank migrate'");
    nextClient.lacksIndex = true;
    assertThatThrownBy(() -> submitBatch(",Anna"))
        .hasMessageContaining("run 'kestrel bank migrate'");
    nextClient.lacksIndex = true;
    assertThat(submitRows("1,,")).isEqualTo("0 settled");
    assertThat(ledger.listPayments()).hasSize(2);
  }

  @Test
  void findsEditedBatchOfTheFirstReleaseWhoseIdLooksGenerated() {
    recordSingleTransfers(20_000);
    recordFirstReleaseRow(
        IntStream.range(1_00, 5_00)
            .filter(
                amount ->
                    TransferIds.isUetr(
                        TransferIds.deriveFromBatch("PAYROLL", "1,3," + amount + ",EUR", 1)))
            .findFirst()
            .orElseThrow());
    assertThat(submitAmounts("6.00,Anna")).isEqualTo("1 pending");
  }

  @ParameterizedTest
  @CsvSource({"3,9000", "20000,100"})
  void holdsEditedBatchWhoseOnlyPaidRowFollowsUnpaidOnesAndLooksGenerated(
      int singleTransferCount, int minOccurrence) {
    recordSingleTransfers(singleTransferCount);
    recordFirstReleaseRow(
        5_00,
        IntStream.range(minOccurrence, 16_384)
            .filter(
                occurrence ->
                    TransferIds.isUetr(
                        TransferIds.deriveFromBatch("PAYROLL", "1,3,500,EUR", occurrence)))
            .findFirst()
            .orElseThrow());

    assertThat(submitAmounts("6.00,Anna")).isEqualTo("1 pending");
    assertThat(ledger.listPayments()).hasSize(singleTransferCount + 1);
  }

  @Test
  void holdsEditedRowThatTheFirstReleasePaidAWindowAfterAMatchedRow() {
    recordFirstReleaseRow(5_00, 1);
    recordFirstReleaseRow(5_00, 16_385);

    assertThat(submitAmounts("5.00,", "6.00,")).isEqualTo("1 already_settled pending");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--skip-history", "--unchanged"})
  void paysBatchAfterAnIncompleteSearchOnlyWithADecision(String option) {
    recordSingleTransfers(4097);
    String text = formatCsv("note", "Anna");

    assertThat(submitFile("batch.csv", text, "--batch=payroll")).isEqualTo("1 pending");
    assertThat(lastRun.resultFile()).content().contains("held: ", "=1,2,4097,EUR", option);
    assertThat(submitFile("batch.csv", text, "--batch=payroll", option)).isEqualTo("0 settled");
  }

  @Test
  void paysNewBatchAfterACompleteSearch() {
    recordSingleTransfers(100);

    assertThat(submitAmounts("6.00,Anna")).isEqualTo("0 settled");
  }

  /** Each has a generated ID and its own amount. */
  private void recordSingleTransfers(int transferCount) {
    for (int index = 0; index < transferCount; index++) {
      nextClient.submitLegacyTransfer(
          new Transfer(UUID.randomUUID(), 1, 2, 1 + index, "EUR", new byte[0]));
    }
  }

  @Test
  void recognizesUetrThatTheFirstReleasePaidAsACsvIdWithoutHyphens() {
    UUID uetr = UUID.fromString("ac9e6679-7425-40de-944b-e07fc1f90ae7");
    UUID nameKey = PaymentKeys.deriveKey("id", "AC9E6679742540DE944BE07FC1F90AE7");
    nextClient.submitLegacyTransfer(new Transfer(nameKey, 1, 3, 5_00, "EUR", new byte[0]));
    assertThat(submitTransaction(null, uetr, "rent")).isEqualTo("1 already_settled");
    assertThat(submitTransaction("TX-1", uetr, "rent")).isEqualTo("1 already_settled");
    assertThat(submitTransaction("TX-1", null, "rent")).isEqualTo("1 already_settled");
  }

  private void assertPaidOnlyAfterDecision(String transactionId, UUID uetr, String note) {
    String message =
        SimulatedRun.formatMessage(
            List.of(SimulatedRun.formatTransaction(transactionId, uetr, 3, 5, note)));
    assertThat(submitFile("message.xml", message, "--new-payment=OTHER")).isEqualTo("1 pending");
    assertThat(readJoinedResult())
        .contains("held: ", "--new-payment " + lastRun.rows().getFirst().transferId());
    assertThat(
            submitFile(
                "message.xml", message, "--new-payment=" + requireNonNullElse(uetr, transactionId)))
        .isEqualTo("0 settled");
    assertThat(submitFile("message.xml", message)).isEqualTo("0 already_settled");
  }

  @Test
  void failedUetrHidesNoPaymentOfItsTxId() {
    ledger.paymentResult = ResultCode.INSUFFICIENT_FUNDS;
    recordReleasedTransaction(/* isFirstRelease= */ true, "TX-1", UETR);
    ledger.paymentResult = ResultCode.OK;
    recordSecondReleaseTransaction("TX-1", null, "rent");

    assertThat(submitTransaction("TX-1", UETR, "rent")).isEqualTo("1 conflict");
  }
}
