package io.kestrel.paymentfiles;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.Transfer;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Files that are edited, interrupted or run concurrently, on a simulated ledger. */
class EditedFileTest {
  private static final UUID UETR = UUID.fromString("3f2b8c1e-5d4a-4b6f-9a7c-0e1d2c3b4a59");
  private static final UUID OTHER_UETR = UUID.fromString("5a2b8c1e-5d4a-4b6f-9a7c-0e1d2c3b4a59");

  private final SimulatedLedger ledger = new SimulatedLedger();
  @TempDir private Path directory;
  private SimulatedLedger.Client nextClient = ledger.createClient();
  private SimulatedRun lastRun;

  @Test
  void paysOnlyTheInsertedRowOfBatchWithReferences() {
    submitBatch("INV-1,", "INV-2,");

    assertThat(submitBatch("INV-3,", "INV-1,", "INV-2,"))
        .isEqualTo("1 settled already_settled already_settled");
    assertThat(listReferences()).containsExactly("INV-1", "INV-2", "INV-3");
  }

  @Test
  void sortsAndExtendsBatchWhoseReferencesAreTags() {
    String first = "file:00000000000a:00000000000b,";
    String second = "file:00000000000c:00000000000b,";
    submitBatch(first, second);

    assertThat(submitBatch(second, first)).isEqualTo("0 already_settled already_settled");
    assertThat(submitBatch(",", first, second))
        .isEqualTo("1 settled already_settled already_settled");
  }

  @Test
  void sendsNoBatchRowWhileAPaymentMatchesNone() {
    submitBatch(",Zoe 2027-01-07");

    assertThat(submitBatch(",Anna 07.01.2027", ",Zoe 07.01.2027")).isEqualTo("1 conflict conflict");
    assertThat(ledger.listPayments()).hasSize(1);
    assertThat(submitBatch(",Anna 2027-01-07", ",Zoe 2027-01-07"))
        .isEqualTo("1 settled already_settled");
  }

  @Test
  void sendsNoEditedBatchRowWhoseOldAmountAnotherRowHas() {
    submitAmounts("5.00,Anna");

    assertThat(submitAmounts("6.00,Anna", "5.00,Mei")).isEqualTo("1 conflict conflict");
  }

  @Test
  void sendsNoBatchWhoseAmountsAreExchangedDuringARun() {
    runBeforePayment(
        1, () -> assertThat(submitAmounts("6.00,Anna", "5.00,Mei")).isEqualTo("1 pending pending"));

    assertThat(submitAmounts("5.00,Anna", "6.00,Mei")).isEqualTo("0 settled settled");
  }

  @Test
  void sendsNoBatchRowThatAnEntryWithoutDetailsMayBe() {
    recordFirstReleaseRow(5_00);

    assertThat(submitBatch(",Anna", ",Zoe")).isEqualTo("1 pending pending");
    assertThat(ledger.listPayments()).hasSize(1);
    assertThat(submitBatch(",Zoe", ",Zoe")).isEqualTo("1 already_settled settled");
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
        .isEqualTo("1 conflict");
  }

  @Test
  void findsPaymentOfBatchRowAfterTheRemovalOfAnother() {
    submitBatch(",Anna", ",Mei", ",Zoe");

    assertThat(submitBatch(",Zoe")).isEqualTo("1 already_settled");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void rejectsNoBatchRowWhicheverCallItsDelayedPaymentPrecedes(int callNumber) {
    SimulatedLedger.Client client = nextClient;
    runBeforePayment(2, () -> client.delaysRequests = true);
    submitAmounts("5.00,Anna", "5.00,Mei");
    AtomicInteger callCount = new AtomicInteger();
    nextClient.callListener =
        _ -> {
          if (callCount.incrementAndGet() == callNumber) {
            ledger.deliverDelayedRequest(new Random(0));
          }
        };

    assertThat(submitAmounts("5.00,Mei")).isIn("1 pending", "1 already_settled");
  }

  @Test
  void paysConcurrentSortOrdersOfBatchOnce() {
    runBeforePayment(2, () -> submitBatch("INV-3,", "INV-2,", "INV-1,"));
    submitBatch("INV-1,", "INV-2,", "INV-3,");

    assertThat(listReferences()).containsExactlyInAnyOrder("INV-1", "INV-2", "INV-3");
  }

  @Test
  void resumesSortedBatchWithTheIdsOfTheKilledRun() {
    List<String> rows = IntStream.range(0, 1500).mapToObj(index -> ",Name " + index).toList();
    killBeforePayment(10);
    submitBatch(rows.toArray(String[]::new));
    List<UUID> ids = lastRun.rows().stream().map(SimulatedRun.Row::transferId).toList();

    assertThat(submitBatch(rows.reversed().toArray(String[]::new))).startsWith("0");
    assertThat(lastRun.rows()).extracting(SimulatedRun.Row::transferId).isEqualTo(ids.reversed());
  }

  @Test
  void leavesExtendedBatchPendingUntilTheKilledFileIsFinished() {
    killBeforePayment(2);
    submitBatch(",Anna", ",Mei");

    assertThat(submitBatch(",Anna", ",Mei", ",Zoe")).isEqualTo("1 already_settled pending pending");
    assertThat(submitBatch(",Anna", ",Mei")).isEqualTo("0 already_settled settled");
    assertThat(submitBatch(",Anna", ",Mei", ",Zoe"))
        .isEqualTo("1 already_settled already_settled settled");
  }

  @Test
  void keepsFailureFinalWhenResendAddsUetr() {
    for (UUID uetr : Arrays.asList(null, UETR)) {
      assertThat(
              submitMessage(
                  SimulatedRun.formatTransaction(
                      "TX-1", uetr, SimulatedLedger.UNKNOWN_ACCOUNT, 5, "rent")))
          .isEqualTo("1 failed");
    }
    assertThat(ledger.listPayments()).hasSize(1);
  }

  @Test
  void reportsFailureWhenResendDropsUetr() {
    assertFailureWithAndWithoutUetr();
  }

  private void assertFailureWithAndWithoutUetr() {
    for (UUID uetr : Arrays.asList(UETR, null)) {
      assertThat(
              submitMessage(
                  SimulatedRun.formatTransaction(
                      "TX-1", uetr, SimulatedLedger.UNKNOWN_ACCOUNT, 5, "rent")))
          .isEqualTo("1 failed");
    }
  }

  @Test
  void reportsFailureWhenResendWithSharedTxIdDropsUetr() {
    submitTransaction("TX-1", OTHER_UETR, "fee");

    assertFailureWithAndWithoutUetr();
  }

  @Test
  void keepsFailureFinalInTheOtherSpellingOfUuid() {
    String file = "id,from,to,amount,currency\nac9e6679-7425-40de-944b-e07fc1f90ae7,1,9,5,EUR\n";

    assertThat(submitFile("ids.csv", file)).isEqualTo("1 failed");
    assertThat(submitFile("ids.csv", file.replace("-", "").replace(",9,", ",3,")))
        .isEqualTo("1 conflict");
  }

  @Test
  void keepsFailureOfTheFirstReleaseFinalWhenResendDropsUetr() {
    nextClient
        .submit(
            new Transfer(
                UETR,
                1,
                SimulatedLedger.UNKNOWN_ACCOUNT,
                5_00,
                "EUR",
                TransferIds.deriveReference(UETR, "NOTPROVIDED")))
        .join();

    assertThat(
            submitMessage(
                SimulatedRun.formatTransaction(
                    "TX-1", null, SimulatedLedger.UNKNOWN_ACCOUNT, 5, "rent")))
        .isEqualTo("1 conflict");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void namesPaymentOfTheFirstReleaseWhoseTxIdAnotherPaymentUsed(boolean hasOtherUetr) {
    recordReleasedTransaction(/* isFirstRelease= */ true, "TX-1", UETR);
    submitMessage(
        SimulatedRun.formatTransaction("TX-1", hasOtherUetr ? OTHER_UETR : null, 3, 6, "fee"));

    assertThat(submitTransaction("TX-1", null, "rent")).isEqualTo("1 conflict");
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
                .limit(10)
                .map(entry -> entry.getTransfer().id().toString())
                .toList())
        .contains("and of later entries", "remove it if it is any of those payments, or else pass");
  }

  @Test
  void namesPaymentOfTheTxIdBesideAnEqualPaymentOfTheFirstRelease() {
    recordReleasedTransaction(/* isFirstRelease= */ true, "TX-1", UETR);
    submitTransaction("TX-2", OTHER_UETR, "fee");

    assertThat(submitMessage(SimulatedRun.formatTransaction("TX-2", null, 3, 5, "other")))
        .isEqualTo("1 conflict");
    assertThat(lastRun.resultFile())
        .content()
        .contains(UETR.toString(), OTHER_UETR.toString())
        .doesNotContain("give it a new UETR");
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
                .map(id -> TransferIds.deriveFromTransactionId(id).toString())
                .toList());
  }

  @Test
  void recognizesResendWithSharedTxIdDespiteAnEqualPaymentOfTheFirstRelease() {
    recordReleasedTransaction(/* isFirstRelease= */ true, "TX-1", UUID.randomUUID());
    submitTransaction("TX-1", UETR, "rent");
    submitTransaction("TX-1", OTHER_UETR, "fee");

    assertThat(submitTransaction("TX-1", null, "rent")).isEqualTo("1 already_settled");
    assertThat(submitTransaction("TX-1", null, "fee")).isEqualTo("1 already_settled");
  }

  @Test
  void recognizesResendWithAnotherTxId() {
    submitTransaction("TX-1", UETR, "rent");

    assertThat(submitTransaction("TX-2", UETR, "rent")).isEqualTo("0 already_settled");
    assertThat(submitTransaction("TX-2", null, "rent")).isEqualTo("1 already_settled");
    assertThat(submitTransaction(null, UETR, "rent")).isEqualTo("0 already_settled");
    assertThat(submitTransaction("TX-3", UETR, "fee")).isEqualTo("1 conflict");
    assertThat(ledger.listPayments()).hasSize(1);
  }

  @Test
  void recognizesResendThatKeepsOnlyTheAddedUetr() {
    submitTransaction("TX-1", null, "rent");
    submitTransaction("TX-1", UETR, "rent");

    assertThat(submitTransaction("TX-2", UETR, "rent")).isEqualTo("1 already_settled");
    assertThat(submitTransaction("TX-2", null, "rent")).isEqualTo("1 already_settled");
  }

  @Test
  void recognizesResendsOfPaymentsThatShareTxId() {
    submitTransaction("1", UETR, "rent");
    assertThat(submitTransaction("1", OTHER_UETR, "fee")).isEqualTo("0 settled");

    assertThat(submitTransaction("2", OTHER_UETR, "fee")).isEqualTo("0 already_settled");
    assertThat(submitTransaction("1", null, "fee")).isEqualTo("1 already_settled");
    assertThat(lastRun.rows().getFirst().transferId()).isEqualTo(OTHER_UETR);
  }

  @Test
  void recognizesResendWhoseKilledFormSharedAnotherTxId() {
    submitTransaction("1", UUID.randomUUID(), "rent");
    submitTransaction("2", OTHER_UETR, "tax");
    killBeforePayment(1);
    submitTransaction("1", UETR, "fee");
    assertThat(submitTransaction("2", UETR, "fee")).isEqualTo("0 settled");

    assertThat(submitTransaction("3", UETR, "fee")).isEqualTo("0 already_settled");
  }

  @Test
  void reportsClaimWithoutPaymentAsPending() {
    killBeforePayment(1);
    submitTransaction("TX-1", UETR, "rent");

    assertThat(submitTransaction("TX-1", null, "rent")).isEqualTo("1 pending");
    assertThat(lastRun.resultFile()).content().contains(UETR.toString());
    assertThat(submitTransaction("TX-1", UETR, "rent")).isEqualTo("0 settled");
  }

  @Test
  void rejectsNoPaidRowWhoseLookupFails() {
    submitTransaction("TX-1", UETR, "rent");
    SimulatedLedger.Client client = nextClient;
    runBeforePayment(1, () -> client.callListener = _ -> client.isDisconnected = true);

    assertThat(submitTransaction("TX-1", null, "rent")).isEqualTo("1 pending");
  }

  @Test
  void recognizesFileThatIsSavedAsWindows1252() {
    String text = "id,from,to,amount,currency,name\n1,1,3,5,EUR,„Weiß“\n2,1,3,5,EUR,José";
    submitFile("ids.csv", text);

    assertThat(
            SimulatedRun.submitFile(
                    nextClient,
                    directory.resolve("ids.csv"),
                    text.getBytes(Charset.forName("windows-1252")))
                .formatStatuses())
        .isEqualTo("0 already_settled already_settled");
  }

  @ParameterizedTest
  @CsvSource({
    "UTF-8,„Weiß“,„Weiß“",
    "windows-1252,„Weiß“,„Wei\u07d3",
    "windows-1252,José,Jos\ufffd"
  })
  void recognizesDetailsAsTheSecondReleaseDecodedThem(
      Charset charset, String name, String decodedName) {
    Transfer content = new Transfer(UETR, 1, 3, 5_00, "EUR", new byte[0]);
    UUID id = TransferIds.deriveFromBatch("payroll", content, 1);
    long detailsHash =
        FileTag.hashDetails(
            id, FileTag.normalizeDetails(List.of(new FileTag.Detail("name", decodedName))));
    nextClient
        .submit(new FileTag(detailsHash, 0).appendTo(TransferIds.replaceId(content, id)))
        .join();
    byte[] bytes =
        ("from,to,amount,currency,name\n1,3,5,EUR,Mei\n1,3,5,EUR," + name).getBytes(charset);

    assertThat(
            SimulatedRun.submitFile(
                    nextClient, directory.resolve("batch.csv"), bytes, "--batch=payroll")
                .formatStatuses())
        .isEqualTo("1 settled already_settled");
  }

  @Test
  void rejectsNoPaidRowOnStaleLedger() throws IOException {
    submitBatch(",Zoe", ",Anna");
    submitTransaction("TX-1", UETR, "rent");
    String result = Files.readString(directory.resolve("batch.result.csv"));

    nextClient.isStale = true;
    assertThat(submitBatch(",Anna", ",Zoe")).isEqualTo("1 pending pending");
    assertThat(directory.resolve("batch.result.csv")).hasContent(result);
    nextClient.isStale = true;
    assertThat(submitTransaction("TX-1", null, "rent")).isEqualTo("1 already_settled");
  }

  @Test
  void reportsNoUnpaidPeriodAsPaidOnStaleLedger() {
    submitBatch(",2027.1");
    nextClient.isStale = true;

    assertThat(submitBatch(",2027.10", ",2027.1")).isEqualTo("1 pending pending");
  }

  @Test
  void neverPassesReferencedRowsThatAnotherFilePaid() {
    submitRows("1,LEASE-17,", "2,LEASE-18,");

    assertThat(submitRows("1,LEASE-17,")).isEqualTo("1 already_settled");
    assertThat(lastRun.resultFile()).content().contains("by another file");
  }

  @Test
  void neverPassesReferencedRowThatAnInterleavedFilePaid() {
    runBeforeSubmission(
        _ -> true,
        1,
        () -> assertThat(submitRows("1,RENT,", "3,FEE,")).isEqualTo("0 settled settled"));

    assertThat(submitRows("1,RENT,", "2,FEE,")).isEqualTo("1 already_settled settled");
    assertThat(submitRows("1,RENT,", "2,FEE,")).isEqualTo("1 already_settled already_settled");
    assertThat(lastRun.resultFile()).content().containsOnlyOnce("by another file");
    assertThat(submitRows("1,RENT,", "3,FEE,")).isEqualTo("0 already_settled already_settled");
    assertThat(ledger.listPayments()).hasSize(3);
  }

  @ParameterizedTest
  @CsvSource({"'',2027.1,2027.10", "'',2027.10,2027.1", "RENT,2027.1,2027.10"})
  void neverPassesDetailWithOtherTrailingZeros(
      String reference, String period, String otherPeriod) {
    submitRows("1," + reference + "," + period);

    assertThat(submitRows("1," + reference + "," + otherPeriod)).isEqualTo("1 already_settled");
    assertThat(submitRows("1," + reference + "," + period)).isEqualTo("0 already_settled");
  }

  @Test
  void writesWholeResultDespiteConcurrentRun() {
    runBeforePayment(2, () -> submitRows("1,,", "2,,"));

    assertThat(submitRows("1,,", "2,,")).matches("0( (already_)?settled){2}");
  }

  @Test
  @ExpectedToFail("The transfers of both runs are identical, and so are their receipts.")
  void reportsRowAsSettledOnOnlyOneMachine() {
    List<String> results = new ArrayList<>();
    runBeforePayment(1, () -> results.add(submitRows("1,RENT,")));
    results.add(submitRows("1,RENT,"));

    assertThat(results).containsExactlyInAnyOrder("0 settled", "0 already_settled");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void reportsRowAsSettledOnceWhicheverCallAnotherRunPrecedes(int callNumber) {
    List<String> results = new ArrayList<>();
    AtomicInteger callCount = new AtomicInteger();
    nextClient.callListener =
        _ -> {
          if (callCount.incrementAndGet() == callNumber) {
            results.add(submitTransactionIds("TX-1"));
          }
        };
    results.add(submitTransactionIds("TX-1"));

    assertThat(results).containsExactlyInAnyOrder("0 settled", "0 already_settled");
  }

  @Test
  void reportsEachRowAsSettledByOneOfThreeRunsWithOtherSortOrders() {
    List<String> results = new ArrayList<>();
    runBeforePayment(
        2,
        () -> {
          runBeforePayment(2, () -> results.add(submitTransactionIds("TX-3", "TX-2", "TX-1")));
          results.add(submitTransactionIds("TX-2", "TX-3", "TX-1"));
        });
    results.add(submitTransactionIds("TX-1", "TX-2", "TX-3"));

    assertThat(results).hasSize(3).containsOnly("0 settled already_settled already_settled");
  }

  @Test
  void reportsRowsAsSettledDespiteOverlappingRunThatSentNone() {
    runBeforePayment(
        2,
        () -> {
          killBeforePayment(1);
          submitTransactionIds("TX-1", "TX-2");
        });

    assertThat(submitTransactionIds("TX-1", "TX-2")).isEqualTo("0 settled settled");
  }

  @Test
  void reportsPaidRowOfResumedFileDespiteOutage() {
    killBeforePayment(1);
    submitTransactionIds("TX-1", "TX-2");
    SimulatedLedger.Client client = nextClient;
    runBeforePayment(2, () -> client.isStale = true);

    assertThat(submitTransactionIds("TX-1", "TX-2")).isEqualTo("1 settled pending");
  }

  @Test
  void recordsTheUpgradeAndRunClaimsForAMessageAndNoneForItsRepeat() {
    submitTransactionIds("TX-1", "TX-2");
    assertThat(ledger.listSenders()).hasSize(4);

    submitTransactionIds("TX-1", "TX-2");
    assertThat(ledger.listSenders()).hasSize(4);
  }

  @Test
  @ExpectedToFail(
      value =
          "A run that cannot reach the ledger has the same receipt with and without another run.",
      withExceptions = AssertionError.class)
  void reportsRowAsSettledOnOnlyOneMachineDespiteOutage() {
    SimulatedLedger.Client client = nextClient;
    runBeforePayment(
        1,
        () -> {
          submitTransactionIds("TX-1");
          client.callListener = _ -> client.isDisconnected = true;
        });

    assertThat(submitTransactionIds("TX-1")).isNotEqualTo("0 settled");
  }

  @Test
  void recordsNoClaimForACsvFileWithIds() {
    submitRows("1,,", "2,,");

    assertThat(ledger.listSenders()).hasSize(2);
  }

  @Test
  @ExpectedToFail("Version 0.1.0 reads no claim, and its transfer is valid under a new ID.")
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

    assertThat(submitAmounts("6.00,Anna")).isEqualTo("1 conflict");
    assertThat(submitAmounts("5.00,Anna")).isEqualTo("1 conflict");
    assertThat(ledger.listPayments()).hasSize(1);
  }

  @Test
  void findsEditedRowAfterManyUnpaidOnesDespiteLaterPayments() {
    recordFirstReleaseRow(5_00, 18);
    for (int index = 0; index < 600; index++) {
      UUID id = TransferIds.deriveFromColumn("PAY-" + index);
      nextClient.submit(new Transfer(id, 1, 3, 10_00 + index, "EUR", new byte[0])).join();
    }

    assertThat(submitAmounts("6.00,Anna")).isEqualTo("1 conflict");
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

    assertThat(submitAmounts("6.00,Anna", "6.00,Mei")).isEqualTo("1 conflict conflict");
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
  @ExpectedToFail("A tag of version 0.2.0 is the same for 2027.1 and 2027.10.")
  void neverPassesOtherTrailingZerosThanTheSecondReleasePaid() {
    UUID id = TransferIds.deriveFromColumn("1");
    long detailsHash =
        FileTag.hashDetails(
            id, FileTag.normalizeDetails(List.of(new FileTag.Detail("note", "2027.1"))));
    FileTag tag = new FileTag(detailsHash, FileTag.addToFileHash(0, id));
    nextClient.submit(tag.appendTo(new Transfer(id, 1, 3, 5_00, "EUR", new byte[0]))).join();

    assertThat(submitRows("1,,2027.10")).startsWith("1");
  }

  @Test
  void keepsResultOfConcurrentRunThatFinished() {
    SimulatedLedger.Client client = nextClient;
    runBeforePayment(
        2,
        () -> {
          submitRows("1,,", "2,,");
          client.isDisconnected = true;
        });

    assertThat(submitRows("1,,", "2,,")).endsWith("pending");
    assertThat(directory.resolve("ids.result.csv"))
        .content()
        .hasLineCount(3)
        .doesNotContain("pending");
  }

  @Test
  void givesEachFileItsOwnResult() {
    List<Path> resultFiles = new ArrayList<>();
    for (String name : List.of("payments.csv", "payments.001", "payments.002", "payments")) {
      submitFile(name, "id,from,to,amount,currency\n%s,1,3,5,EUR\n".formatted(name));
      resultFiles.add(lastRun.resultFile());
    }

    assertThat(resultFiles)
        .doesNotHaveDuplicates()
        .startsWith(
            directory.resolve("payments.result.csv"), directory.resolve("payments.001.result.csv"));
  }

  @Test
  void paysSecondUetrThatIsAddedToTxId() {
    submitTransaction("TX-1", null, "rent");
    submitTransaction("TX-1", UETR, "rent");

    assertThat(submitTransaction("TX-1", OTHER_UETR, "rent")).isEqualTo("0 settled");
    assertThat(submitTransaction("TX-2", OTHER_UETR, "rent")).isEqualTo("0 already_settled");
    assertThat(submitTransaction("TX-1", UETR, "rent")).isEqualTo("1 already_settled");
    assertThat(ledger.listPayments()).hasSize(2);
  }

  @Test
  void recognizesAddedUetrAfterAnotherPaymentIsResentWithTheTxId() {
    submitTransaction("TX-1", null, "rent");
    submitTransaction("TX-2", OTHER_UETR, "rent");
    submitTransaction("TX-1", OTHER_UETR, "rent");

    assertThat(submitTransaction("TX-1", UETR, "rent")).isEqualTo("1 already_settled");
    assertThat(ledger.listPayments()).hasSize(2);
  }

  @Test
  void recognizesAddedUetrAfterAConflictWithTheTxId() {
    submitTransaction("TX-1", null, "January");
    assertThat(submitTransaction("TX-1", OTHER_UETR, "February")).isEqualTo("1 conflict");

    assertThat(submitTransaction("TX-1", UETR, "January")).isEqualTo("1 already_settled");
    assertThat(ledger.listPayments()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"2027.1,2027.1,2027.10", "2027.10,2027.10,2027.1", "2027.1,January,2027.10"})
  void sendsNoEditedBatchRowWhoseOldAmountAnotherPeriodHas(
      String period, String editedPeriod, String otherPeriod) {
    submitAmounts("5.00," + period);

    assertThat(submitAmounts("6.00," + editedPeriod, "5.00," + otherPeriod))
        .isEqualTo("1 conflict conflict");
    assertThat(ledger.listPayments()).hasSize(1);
  }

  @Test
  void resumesAndExtendsBatchWhoseTrailingZerosASpreadsheetDropped() {
    killBeforePayment(2);
    submitAmounts("5.00,7.50", "5.00,8.50", "6.00,7.50");

    assertThat(submitAmounts("5.00,8.5", "5.00,7.5", "6.00,7.5"))
        .isEqualTo("1 settled already_settled settled");
    assertThat(submitAmounts("5.00,8.5", "5.00,7.5", "6.00,7.5", "7.00,7.5"))
        .isEqualTo("1 already_settled already_settled already_settled settled");
  }

  @Test
  void paysClaimedBatchRowWhoseTrailingZerosASpreadsheetDropped() {
    killBeforePayment(1);
    submitBatch("INV-1,7.50");

    assertThat(submitBatch("INV-1,7.5")).isEqualTo("0 settled");
  }

  @Test
  void sendsNoBatchWhosePeriodsAreExchangedDuringARun() {
    killBeforePayment(1);
    submitAmounts("5.00,2027.1", "6.00,2027.10");

    assertThat(submitAmounts("6.00,2027.1", "5.00,2027.10")).isEqualTo("1 pending pending");
  }

  @Test
  void resumesSortedPeriodsWithTheIdsOfTheKilledRun() {
    killBeforePayment(1);
    submitBatch(",2027.1", ",2027.10");
    List<UUID> ids = lastRun.rows().stream().map(SimulatedRun.Row::transferId).toList();

    assertThat(submitBatch(",2027.10", ",2027.1")).isEqualTo("0 settled settled");
    assertThat(lastRun.rows()).extracting(SimulatedRun.Row::transferId).isEqualTo(ids.reversed());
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

  @Test
  void sendsNoEditedBatchDespiteUnchangedOption() {
    submitBatch(",Zoe");

    assertThat(
            submitFile(
                "batch.csv", formatCsv("note", "Anna", "Zoey"), "--batch=payroll", "--unchanged"))
        .isEqualTo("1 conflict conflict");
  }

  @Test
  void sendsNoBatchThatIsWrittenAfterTheFirstReleaseWasKilled() throws IOException {
    recordFirstReleaseRow(5_00);
    Files.createFile(directory.resolve("batch.result.csv.partial"));

    assertThat(submitBatch(",Anna", ",Zoe")).isEqualTo("1 pending pending");
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void recognizesResendOfSecondReleasePaymentWithSharedTxId(boolean hasFirstUetr) {
    submitMessage(SimulatedRun.formatTransaction("TX-1", hasFirstUetr ? UETR : null, 3, 6, "rent"));
    recordSecondReleaseTransaction("TX-1", OTHER_UETR, "fee");

    assertThat(submitTransaction("TX-9", OTHER_UETR, "fee")).isEqualTo("0 already_settled");
    assertThat(submitTransaction("TX-9", OTHER_UETR, "fee")).isEqualTo("0 already_settled");
    assertThat(submitTransaction("TX-9", null, "fee")).isEqualTo("1 already_settled");
    assertThat(submitTransaction("TX-9", OTHER_UETR, "tax")).isEqualTo("1 conflict");
    assertThat(ledger.listPayments()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void sendsNoTxIdThatTheSecondReleaseAddedToAPaymentWithSharedTxId(boolean hasFirstUetr) {
    submitMessage(SimulatedRun.formatTransaction("TX-1", hasFirstUetr ? UETR : null, 3, 6, "rent"));
    recordSecondReleaseTransaction("TX-1", OTHER_UETR, "fee");

    assertThat(submitTransaction("TX-9", null, "fee")).isEqualTo("1 pending");
    assertThat(lastRun.resultFile()).content().contains(OTHER_UETR.toString());
    assertThat(submitTransaction("TX-8", null, "tax")).isEqualTo("0 settled");
    assertThat(submitTransaction("TX-7", UUID.randomUUID(), "fee")).isEqualTo("0 settled");
  }

  @Test
  void sendsNoTxIdThatTheSecondReleaseAddedToAFailedTransaction() {
    ledger.paymentResult = ResultCode.INSUFFICIENT_FUNDS;
    UUID aliasId = TransferIds.deriveFromTransactionId("TX-1");
    nextClient.submit(BankLedger.createClaim(aliasId, "alias/" + UETR)).join();
    recordSecondReleaseTransaction("TX-1", UETR, "rent");
    recordSecondReleaseTransaction("TX-4", null, "rent");
    ledger.paymentResult = ResultCode.OK;

    assertThat(submitTransaction("TX-2", null, "rent")).isEqualTo("1 pending");
    assertThat(submitTransaction("TX-3", OTHER_UETR, "rent")).isEqualTo("0 settled");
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
    assertThat(readJoinedResult())
        .contains("pass --skip-history if it replaces a failed payment")
        .doesNotContain("remove it");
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
            TransferIds.deriveFromTransactionId("TX-1").toString(),
            "remove it if it is any of those payments that settled");
  }

  @Test
  void describesConflictClaimAsARejection() {
    submitTransaction("TX-1", OTHER_UETR, "fee");
    submitTransaction("TX-1", null, "rent");

    assertThat(submitTransaction("TX-1", UETR, "rent")).isEqualTo("1 conflict");
    assertThat(readJoinedResult()).contains("that rejection is recorded at position");
  }

  /** Returns the pacs.002 result, with the parts of each {@code AddtlInf} text joined. */
  private String readJoinedResult() {
    return contentOf(lastRun.resultFile().toFile()).replaceAll("</AddtlInf>\\s*<AddtlInf>", " ");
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

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void recognizesResendThatKeepsOnlyTheTxIdOfAnotherPayment(boolean hasFirstUetr) {
    submitTransaction("TX-1", hasFirstUetr ? UETR : null, "rent");
    submitTransaction("TX-2", OTHER_UETR, "fee");
    assertThat(submitTransaction("TX-1", null, "fee")).isEqualTo("1 conflict");
    submitTransaction("TX-1", OTHER_UETR, "fee");

    assertThat(submitTransaction("TX-1", null, "fee")).isEqualTo("1 already_settled");
    assertThat(lastRun.rows().getFirst().transferId()).isEqualTo(OTHER_UETR);
    assertThat(submitTransaction("TX-1", null, "tax")).isEqualTo("1 conflict");
    assertThat(ledger.listPayments()).hasSize(2);
  }

  @Test
  void sendsNoUetrThatTheSecondReleaseMayHaveAdded() {
    recordSecondReleaseTransaction("TX-1", null, "rent");

    assertThat(submitTransaction(null, UETR, "rent")).isEqualTo("1 pending");
    assertThat(submitTransaction("TX-2", UETR, "rent")).isEqualTo("1 pending");
    assertThat(submitTransaction("TX-1", UETR, "rent")).isEqualTo("1 already_settled");
    assertThat(submitTransaction("TX-2", UETR, "rent")).isEqualTo("1 already_settled");
    assertThat(ledger.listPayments()).hasSize(1);
    assertThat(submitTransaction("TX-3", OTHER_UETR, "fee")).isEqualTo("0 settled");
  }

  @Test
  void sendsNoRewrittenResendWithAUetrThatTheSecondReleaseAdded() {
    recordSecondReleaseTransaction("TX-1", null, "2027-01-07");

    assertThat(submitTransaction("TX-2", UETR, "07.01.2027")).isEqualTo("1 pending");
    assertThat(lastRun.resultFile()).content().contains("--skip-history");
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

    assertThat(submitFebruaryTransaction("TX-2", UETR)).isEqualTo("0 settled");
  }

  @ParameterizedTest
  @CsvSource(
      value = {"TX-1,2027-01-07", "TX-1,07.01.2027", "none,2027-01-07"},
      nullValues = "none")
  void sendsNoTxIdThatTheSecondReleaseMayHaveSeenInAResend(String transactionId, String note) {
    if (transactionId != null) {
      UUID aliasId = TransferIds.deriveFromTransactionId(transactionId);
      nextClient.submit(BankLedger.createClaim(aliasId, "alias/" + UETR)).join();
    }
    recordSecondReleaseTransaction(transactionId, UETR, "2027-01-07");

    assertThat(submitTransaction("TX-2", null, note)).isEqualTo("1 pending");
    assertThat(submitTransaction("TX-2", UETR, "2027-01-07")).isEqualTo("0 already_settled");
    assertThat(submitTransaction("TX-2", null, "2027-01-07")).isEqualTo("1 already_settled");
    assertThat(ledger.listPayments()).hasSize(1);
  }

  @Test
  void paysRecurringTransactionThatTheSecondReleasePaidUnderAnotherTxId() {
    recordSecondReleaseTransaction("TX-1", null, "rent");

    assertThat(submitTransaction("TX-2", null, "rent")).isEqualTo("0 settled");
  }

  @Test
  void sendsNoUetrThatTheSecondReleaseAddedAfterTheUpgrade() {
    submitTransaction("TX-2", OTHER_UETR, "fee");
    recordSecondReleaseTransaction("TX-1", null, "rent");

    assertThat(submitTransaction(null, UETR, "rent")).isEqualTo("1 pending");
  }

  @Test
  void sendsNoCopyOfATransactionThatTheSecondReleasePaidAMonthAfterTheUpgrade() {
    ledger.chainTime = Instant.parse("2025-01-08T00:00:00Z");
    submitTransaction("TX-2", null, "fee");
    ledger.chainTime = Instant.parse("2025-02-08T00:00:00Z");
    SimulatedLedger otherLedger = new SimulatedLedger();
    nextClient = otherLedger.createClient();
    submitFebruaryTransaction(null, UETR);
    nextClient.submit(otherLedger.listPayments().getFirst().getTransfer()).join();

    assertThat(submitFebruaryTransaction("TX-1", null)).isEqualTo("1 pending");
  }

  @ParameterizedTest
  @ValueSource(strings = {"rent", "2027.1"})
  void paysRecurringTransactionsOfThisVersionWithEitherKindOfId(String note) {
    assertThat(submitTransaction("TX-1", null, note)).isEqualTo("0 settled");
    assertThat(submitTransaction("TX-2", UETR, note)).isEqualTo("0 settled");
    assertThat(submitTransaction(null, OTHER_UETR, note)).isEqualTo("0 settled");
    assertThat(submitTransaction("TX-3", null, note)).isEqualTo("0 settled");
    assertThat(submitTransaction("TX-3", null, note)).isEqualTo("0 already_settled");
  }

  @Test
  @ExpectedToFail(
      value = "The ledger is the same with and without the resend that version 0.2.0 answered.",
      withExceptions = AssertionError.class)
  void sendsNoUetrThatTheSecondReleaseAddedToAPaymentOfThisVersion() {
    submitTransaction("TX-1", null, "rent");

    assertThat(submitTransaction(null, UETR, "rent")).isEqualTo("1 pending");
  }

  @Test
  void sendsNoUetrThatTheSecondReleaseAddedAfterALongFeedWithoutTxIds() {
    ledger.chainTime = Instant.parse("2025-01-08T00:00:00Z");
    recordLongFeed();
    submitFebruaryTransaction("TX-2", OTHER_UETR);
    recordSecondReleaseTransaction("TX-1", null, "rent");

    assertThat(submitFebruaryTransaction(null, UETR)).isEqualTo("1 pending");
  }

  @ParameterizedTest
  @CsvSource({
    "true,3f2b8c1e5d4a4b6f9a7c0e1d2c3b4a59",
    "false,3f2b8c1e-5d4a-4b6f-9a7c-0e1d2c3b4a59"
  })
  void takesNoOtherPaymentWithALongReferenceForATransaction(boolean isCsv, String reference) {
    ledger.chainTime = Instant.parse("2025-01-08T00:00:00Z");
    if (isCsv) {
      submitRows("1," + reference + ",");
    } else {
      UUID id = TransferIds.deriveFromColumn("1");
      nextClient.submit(new Transfer(id, 1, 3, 5_00, "EUR", reference.getBytes(US_ASCII))).join();
    }
    UUID paymentId = ledger.listPayments().getFirst().getTransfer().id();
    recordLongFeed();
    submitFebruaryTransaction("TX-1", OTHER_UETR);
    SimulatedLedger.Client client = nextClient;

    assertThat(submitFebruaryTransaction("TX-2", UETR)).isEqualTo("0 settled");
    // The search looks up this claim for each of its candidates.
    assertThat(client.lookedUpIds)
        .contains(UETR)
        .doesNotContain(AddedUetrClaims.createForPayment(paymentId).deriveClaimId());
  }

  @Test
  void recognizesAddedUetrOfRecurringTransactionThatAReleaseAlsoPaid() {
    recordSecondReleaseTransaction("TX-1", null, "January");
    assertThat(submitTransaction("TX-2", null, "February")).isEqualTo("0 settled");

    assertThat(submitTransaction("TX-2", UETR, "February")).isEqualTo("1 already_settled");
  }

  @Test
  void sendsNoRewrittenResendAfterAnotherPaymentIsResentWithItsTxId() {
    recordSecondReleaseTransaction("TX-1", null, "2027-01-07");
    recordSecondReleaseTransaction("TX-2", OTHER_UETR, "2027-01-07");
    submitTransaction("TX-1", OTHER_UETR, "2027-01-07");

    assertThat(submitTransaction("TX-3", UETR, "07.01.2027")).isEqualTo("1 pending");
  }

  @ParameterizedTest
  @CsvSource({"true,0 settled", "false,1 pending"})
  void readsLongFeedOnceForEachMessageWithNewUetrs(boolean hasUetr, String expected) {
    recordSecondReleaseTransaction("TX-1", hasUetr ? OTHER_UETR : null, "rent");
    recordLongFeed();
    ledger.chainTime = Instant.parse("2025-01-08T00:00:00Z");
    submitFebruaryTransaction("TX-2", UUID.randomUUID());
    SimulatedLedger.Client client = nextClient;

    assertThat(submitFebruaryTransaction("TX-3", UETR)).isEqualTo(expected);
    assertThat(client.feedReadCount).isOne();
  }

  @Test
  @ExpectedToFail(
      value = "The entry equals that of a payment under a UETR, after which a new UETR is paid.",
      withExceptions = AssertionError.class)
  void sendsNoRewrittenResendOfATxIdWhoseHashIsAUetr() {
    String transactionId =
        IntStream.range(0, 1000)
            .mapToObj(index -> "TX-" + index)
            .filter(text -> TransferIds.isUetr(TransferIds.deriveFromTransactionId(text)))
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
  void paysSecondUetrOfATxIdThatTheFirstReleasePaid() {
    UUID id = TransferIds.deriveFromTransactionId("TX-1");
    nextClient
        .submit(new Transfer(id, 1, 3, 5_00, "EUR", TransferIds.deriveReference(id, "NOTPROVIDED")))
        .join();
    assertThat(submitTransaction("TX-1", UETR, "rent")).endsWith(" already_settled");

    assertThat(submitTransaction("TX-1", OTHER_UETR, "rent")).isEqualTo("0 settled");

    assertThat(submitTransaction("TX-1", UETR, "rent")).endsWith(" already_settled");
    assertThat(submitTransaction("TX-2", OTHER_UETR, "rent")).endsWith(" already_settled");
    assertThat(ledger.listPayments()).hasSize(2);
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
    UUID id = TransferIds.deriveFromTransactionId("TX-1");
    nextClient
        .submit(new Transfer(id, 1, 3, 5_00, "EUR", TransferIds.deriveReference(id, "INV-1")))
        .join();
    String transaction = SimulatedRun.formatTransaction("TX-2", UETR, 3, 5, "rent");

    assertThat(submitMessage(transaction.replace("NOTPROVIDED", "INV-1"))).isEqualTo("1 pending");
    assertThat(submitMessage(transaction.replace("NOTPROVIDED", "INV-2"))).isEqualTo("0 settled");
  }

  @Test
  void answersMessageWhoseFirstClaimIsRefused() {
    SimulatedLedger.Client client = nextClient;
    runBeforeSubmission(_ -> true, 1, () -> client.isStale = true);

    assertThat(submitTransaction("TX-1", UETR, "rent")).isEqualTo("1 pending");
  }

  @Test
  @ExpectedToFail("A resend by version 0.2.0 that adds the first UETR records nothing.")
  void paysSecondUetrAfterTheSecondReleaseAddedTheFirst() {
    recordSecondReleaseTransaction("TX-1", null, "rent");

    assertThat(submitTransaction("TX-1", OTHER_UETR, "rent")).isEqualTo("0 settled");
  }

  @ParameterizedTest
  @CsvSource({"''", "RENT"})
  void paysInsertedBatchRowThatDiffersInTrailingZeros(String reference) {
    submitBatch(reference + ",2027.1");

    assertThat(submitBatch(reference + ",2027.10", reference + ",2027.1"))
        .isEqualTo("1 settled already_settled");
    assertThat(submitBatch(reference + ",2027.100", reference + ",2027.1", reference + ",2027.10"))
        .isEqualTo("1 settled already_settled already_settled");
  }

  @Test
  @ExpectedToFail("The ledger cannot tell this from a resend whose details were rewritten.")
  void paysUetrWhoseConflictingTxIdIsCorrected() {
    submitTransaction("TX-1", null, "January");
    submitTransaction("TX-1", UETR, "February");

    assertThat(submitTransaction("TX-2", UETR, "February")).isEqualTo("0 settled");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsConflictOfTxIdFinalWhenResendAddsUetr(boolean hasFirstUetr) {
    submitMessage(
        SimulatedRun.formatTransaction("TX-1", hasFirstUetr ? OTHER_UETR : null, 3, 6, "fee"));
    assertThat(submitTransaction("TX-1", null, "rent")).isEqualTo("1 conflict");
    assertThat(submitTransaction("TX-2", UUID.randomUUID(), "rent")).isEqualTo("0 settled");

    assertThat(submitTransaction("TX-1", UETR, "rent")).isEqualTo("1 conflict");
    assertThat(submitTransaction("TX-3", UETR, "rent")).isEqualTo("1 conflict");
    assertThat(submitTransaction("TX-3", null, "rent")).isEqualTo("1 conflict");
    assertThat(ledger.listPayments()).hasSize(2);
    assertThat(submitTransaction("TX-1", UUID.randomUUID(), "tax")).isEqualTo("0 settled");
  }

  @Test
  void reportsConflictOfTxIdOnlyOnceItIsRecorded() {
    submitTransaction("TX-1", OTHER_UETR, "fee");
    nextClient.delaysRequests = true;

    assertThat(submitTransaction("TX-1", null, "rent")).isEqualTo("1 pending");
    assertThat(submitTransaction("TX-1", null, "rent")).isEqualTo("1 conflict");
  }

  @Test
  @ExpectedToFail(
      value = "The resend equals a new payment of a bank that reuses its TxIds beside UETRs.",
      withExceptions = AssertionError.class)
  void keepsConflictOfTxIdFinalWhenRewrittenResendAddsUetr() {
    submitTransaction("TX-1", OTHER_UETR, "fee");
    submitTransaction("TX-1", null, "2027-01-07");

    assertThat(submitTransaction("TX-1", UETR, "07.01.2027")).isEqualTo("1 conflict");
  }

  @Test
  void paysNoResendThatKeepsTheUetrOfAConflict() {
    submitTransaction("TX-1", null, "2027-01-07");

    assertThat(submitTransaction("TX-1", UETR, "07.01.2027")).isEqualTo("1 conflict");
    assertThat(lastRun.resultFile()).content().contains("a new TxId and a new UETR");
    assertThat(submitTransaction("TX-2", UETR, "07.01.2027")).isEqualTo("1 conflict");
    assertThat(submitTransaction("TX-3", UETR, "2027-01-07")).isEqualTo("1 already_settled");
    assertThat(submitTransaction("TX-4", OTHER_UETR, "07.01.2027")).isEqualTo("0 settled");
  }

  @ParameterizedTest
  @CsvSource(
      value = {"TX-1", "TX-2", "none"},
      nullValues = "none")
  void reportsNoRejectedUetrAsThePaymentOfAnotherUetr(String transactionId) {
    submitTransaction("TX-1", null, "rent");
    submitTransaction("TX-1", UETR, "rent");
    assertThat(submitTransaction("TX-1", OTHER_UETR, "fee")).isEqualTo("1 conflict");

    assertThat(submitTransaction(transactionId, OTHER_UETR, "rent")).isEqualTo("1 conflict");
    nextClient.isStale = true;
    assertThat(submitTransaction(transactionId, OTHER_UETR, "rent")).isEqualTo("1 pending");
    assertThat(submitTransaction(transactionId, UETR, "rent")).isEqualTo("1 already_settled");
    assertThat(ledger.listPayments()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource(
      value = {"TX-1", "TX-2", "none"},
      nullValues = "none")
  void paysSecondUetrAfterARejectedOneIsAcceptedAsResend(String transactionId) {
    submitTransaction("TX-1", null, "rent");
    submitTransaction("TX-1", UETR, "fee");
    assertThat(submitTransaction(transactionId, UETR, "rent")).isEqualTo("1 already_settled");

    assertThat(submitTransaction("TX-1", OTHER_UETR, "rent")).isEqualTo("0 settled");
  }

  @Test
  void recognizesPartialResultThatIsNewerThanTheFile() throws IOException {
    Path file = Files.createFile(directory.resolve("batch.csv"));
    createNewerPartialFile(file);

    assertThat(ResultFile.hasLegacyPartialFile(directory.resolve("batch.result.csv"), file))
        .isTrue();
  }

  @ParameterizedTest
  @CsvSource({"-60,1 pending pending", "60,1 already_settled settled"})
  void impliesUnchangedOnlyForPaymentsAfterTheLastEdit(int delaySeconds, String expected)
      throws IOException {
    String text = formatCsv("note", "Zoe", "Anna");
    Path file = Files.writeString(directory.resolve("batch.csv"), text);
    createNewerPartialFile(file);
    ledger.chainTime = Files.getLastModifiedTime(file).toInstant().plusSeconds(delaySeconds);
    recordFirstReleaseRow(5_00);

    assertThat(submitFile("batch.csv", text, "--batch=payroll")).isEqualTo(expected);
  }

  private void createNewerPartialFile(Path file) throws IOException {
    Path partialFile = directory.resolve("batch.result.csv.partial");
    // File times advance in ticks of some milliseconds.
    do {
      Files.deleteIfExists(partialFile);
      Files.createFile(partialFile);
    } while (Files.getLastModifiedTime(partialFile).toMillis()
        < Files.getLastModifiedTime(file).toMillis() + 20);
  }

  private void recordFirstReleaseRow(long amount) {
    recordFirstReleaseRow(amount, 1);
  }

  private void recordFirstReleaseRow(long amount, int occurrence) {
    Transfer content = new Transfer(UETR, 1, 3, amount, "EUR", new byte[0]);
    nextClient
        .submit(
            TransferIds.replaceId(
                content, TransferIds.deriveFromBatch("payroll", content, occurrence)))
        .join();
  }

  private void recordSecondReleaseRow(String name) {
    Transfer content = new Transfer(UETR, 1, 3, 5_00, "EUR", new byte[0]);
    UUID id = TransferIds.deriveFromBatch("payroll", content, 1);
    long fileHash = FileTag.addToFileHash(0, id);
    long detailsHash =
        FileTag.hashDetails(
            id, FileTag.normalizeDetails(List.of(new FileTag.Detail("name", name))));
    Transfer claim = BankLedger.createClaim(TransferIds.deriveForClaim("payroll", 1), "batch");
    nextClient.submit(new FileTag(FileTag.NO_DETAILS, fileHash).appendTo(claim)).join();
    nextClient
        .submit(new FileTag(detailsHash, fileHash).appendTo(TransferIds.replaceId(content, id)))
        .join();
  }

  /** Records the payment of a transaction, and none of its claims. */
  private void recordSecondReleaseTransaction(String transactionId, UUID uetr, String note) {
    SimulatedLedger otherLedger = new SimulatedLedger();
    nextClient = otherLedger.createClient();
    submitTransaction(transactionId, uetr, note);
    nextClient.submit(otherLedger.listPayments().getFirst().getTransfer()).join();
  }

  private void recordReleasedTransaction(boolean isFirstRelease, String transactionId, UUID uetr) {
    if (!isFirstRelease) {
      recordSecondReleaseTransaction(transactionId, uetr, "rent");
      return;
    }
    UUID id = uetr == null ? TransferIds.deriveFromTransactionId(transactionId) : uetr;
    nextClient
        .submit(new Transfer(id, 1, 3, 5_00, "EUR", TransferIds.deriveReference(id, "NOTPROVIDED")))
        .join();
  }

  private String submitTransactionIds(String... transactionIds) {
    return submitMessage(
        Arrays.stream(transactionIds)
            .map(id -> SimulatedRun.formatTransaction(id, null, 3, 5, "rent"))
            .toArray(String[]::new));
  }

  private void recordLongFeed() {
    for (int index = 0; index < 10_000; index++) {
      nextClient.submit(new Transfer(new UUID(0, index), 1, 3, 1, "EUR", new byte[0])).join();
    }
  }

  private void killBeforePayment(int paymentNumber) {
    SimulatedLedger.Client client = nextClient;
    runBeforePayment(paymentNumber, () -> client.isDisconnected = true);
  }

  private void runBeforePayment(int paymentNumber, Runnable action) {
    runBeforeSubmission(transfer -> transfer.amount() > 0, paymentNumber, action);
  }

  /** Pauses the next run before its {@code number}-th submission that passes {@code filter}. */
  private void runBeforeSubmission(Predicate<Transfer> filter, int number, Runnable action) {
    AtomicInteger count = new AtomicInteger();
    nextClient.callListener =
        transfer -> {
          if (transfer != null && filter.test(transfer) && count.incrementAndGet() == number) {
            action.run();
          }
        };
  }

  private List<String> listReferences() {
    return ledger.listPayments().stream()
        .map(entry -> new String(entry.getTransfer().reference(), US_ASCII))
        .toList();
  }

  /** Each row has a reference and a note. */
  private String submitBatch(String... rows) {
    return submitFile("batch.csv", formatCsv("ledger_reference,note", rows), "--batch=payroll");
  }

  /** Each row has an amount and a name. */
  private String submitAmounts(String... rows) {
    return submitFile(
        "batch.csv",
        Stream.of(rows)
            .map(row -> "1,3,EUR," + row + "\n")
            .collect(Collectors.joining("", "from,to,currency,amount,name\n", "")),
        "--batch=payroll");
  }

  /** Each row has an ID, a reference and a note. */
  private String submitRows(String... rows) {
    return submitFile("ids.csv", formatCsv("id,ledger_reference,note", rows));
  }

  private static String formatCsv(String columns, String... rows) {
    return Stream.of(rows)
        .map(row -> "1,3,5.00,EUR," + row + "\n")
        .collect(Collectors.joining("", "from,to,amount,currency," + columns + "\n", ""));
  }

  private String submitTransaction(String transactionId, UUID uetr, String note) {
    return submitMessage(SimulatedRun.formatTransaction(transactionId, uetr, 3, 5, note));
  }

  private String submitFebruaryTransaction(String transactionId, UUID uetr) {
    return submitMessage(
        SimulatedRun.formatTransaction(transactionId, uetr, 3, 5, "rent")
            .replace("<ChrgBr>", "<IntrBkSttlmDt>2025-02-08</IntrBkSttlmDt><ChrgBr>"));
  }

  private String submitMessage(String... transactions) {
    return submitFile("message.xml", SimulatedRun.formatMessage(List.of(transactions)));
  }

  private String submitFile(String name, String text, String... arguments) {
    SimulatedLedger.Client client = nextClient;
    nextClient = ledger.createClient();
    lastRun = SimulatedRun.submitFile(client, directory.resolve(name), text, arguments);
    return lastRun.formatStatuses();
  }
}
