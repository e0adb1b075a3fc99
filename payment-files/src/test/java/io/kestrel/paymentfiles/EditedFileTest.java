package io.kestrel.paymentfiles;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.PaymentKeys;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.Sha256;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.support.InputException;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Files that are edited, interrupted or run concurrently, on a simulated ledger. */
class EditedFileTest extends FileScenario {
  @Test
  void cancelledRowKeepsItsStatusInAnExtendedBatch() {
    nextClient.readStatus();
    nextClient
        .submit(
            Transfer.createCancellation(
                TransferIds.deriveFromBatch("PAYROLL", "1,3,200,EUR", 1), null))
        .join();
    assertThat(submitAmounts("1,Anna", "2,Bob", "3,Carl")).isEqualTo("1 settled cancelled settled");

    assertThat(submitAmounts("1,Anna", "2,Bob", "3,Carl", "4,Dora"))
        .isEqualTo("1 already_settled cancelled already_settled conflict");
    assertThat(submitAmounts("1,Anna", "2,Bob", "3,Carl", "2,Dora"))
        .isEqualTo("1 already_settled pending already_settled pending");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          <Ustrd> rent</Ustrd> | <Ustrd>A</Ustrd><Ustrd>B</Ustrd> | <Ustrd>B</Ustrd><Ustrd>A</Ustrd> | 1 conflict
          <Ustrd> rent</Ustrd> | <Ustrd>004711</Ustrd> | <Ustrd>4711</Ustrd> | 1 conflict
          <ChrgBr> | <InstdAmt Ccy="USD">1080</InstdAmt><ChrgBr> | <InstdAmt Ccy="JPY">1080</InstdAmt><ChrgBr> | 1 conflict
          <Cdtr/> | <Cdtr><Nm>A</Nm><CtctDtls><Nm>B</Nm></CtctDtls></Cdtr> | <Cdtr><Nm>B</Nm><CtctDtls><Nm>A</Nm></CtctDtls></Cdtr> | 1 conflict
          NOTPROVIDED | Invoice-1 | INVOICE 1 | 0 already_settled
          rent | O’Brien – rent | O'Brien - rent | 0 already_settled
          """)
  void comparesATransactionsDetailsExactlyExceptForSpelling(
      String original, String paidText, String resentText, String expectedStatuses) {
    String transaction = SimulatedRun.formatTransaction("TX-1", UETR, 3, 5, "rent");
    assertThat(submitMessage(transaction.replace(original, paidText))).isEqualTo("0 settled");

    assertThat(submitMessage(transaction.replace(original, resentText)))
        .isEqualTo(expectedStatuses);
    assertThat(ledger.listPayments()).hasSize(1);
  }

  @Test
  void ignoresTypographicPunctuationInCsvDetails() {
    assertThat(submitRows("1,,O'Brien - rent")).isEqualTo("0 settled");

    assertThat(submitRows("1,,O’Brien – rent")).isEqualTo("0 already_settled");
  }

  @Test
  void ignoresTheRemovalOfTypographicPunctuation() {
    submitRows("1,,„Rent“ 1–2");
    submitBatch(",O’Brien", ",Anna");

    assertThat(submitRows("1,,Rent 1-2")).isEqualTo("0 already_settled");
    assertThat(submitRows("1,,Rent 12")).isEqualTo("1 conflict");
    assertThat(submitBatch(",O'Brien", ",Anna")).isEqualTo("1 already_settled already_settled");
    assertThat(ledger.listPayments()).hasSize(3);
  }

  @Test
  void recognizesTypographicPunctuationThatTheFourthReleaseHashed() {
    UUID id = TransferIds.deriveFromColumn("1");
    byte[] input = "kestrel/file/v2/details:1,3,500,EUR,NOTE=O’BRIEN".getBytes(UTF_8);
    nextClient.readStatus();
    nextClient
        .submit(
            new Transfer(id, 1, 3, 5_00, "EUR", new byte[0])
                .withDetailsHash(Hash.fromBytes(Sha256.createDigest().digest(input)))
                .withFileHash(new UUID(TransferIds.hashSetMember(id), 0)))
        .join();

    assertThat(submitRows("1,,O’Brien")).isEqualTo("0 already_settled");
    assertThat(submitRows("1,,O’Neill")).isEqualTo("1 conflict");
  }

  @Test
  void matchesAnUnchangedBatchByPositionWhereOnlyTrailingZerosDiffer() {
    String text = formatCsv("period", "2027.10", "2027.1");
    LegacyRun.submitBatch(
        nextClient, "payroll", text, index -> index == 1, /* isSecondRelease= */ true);

    assertThat(submitFile("batch.csv", text, "--batch=payroll", "--unchanged"))
        .isEqualTo("1 settled already_settled");
  }

  @Test
  void rejectsABatchThatIsTruncatedInsideItsLastDetail() {
    String text = formatCsv("name", "Anna", "Bob Schmidt", "Carl");

    assertThatThrownBy(
            () ->
                submitFile("batch.csv", text.substring(0, text.indexOf("midt")), "--batch=payroll"))
        .isInstanceOf(InputException.class)
        .hasMessageContainingAll("line 3", "may be truncated");
    assertThat(submitFile("batch.csv", text, "--batch=payroll"))
        .isEqualTo("0 settled settled settled");
    assertThat(submitFile("batch.csv", text.strip(), "--batch=payroll"))
        .isEqualTo("0 already_settled already_settled already_settled");
  }

  @Test
  void refusesNoUnroutableTransactionThatAnEarlierSubmissionMayRecord() {
    String transaction =
        SimulatedRun.formatTransaction("TX-1", UETR, 3, 5, "rent")
            .replaceAll(
                "<CdtrAgt>.*\n.*</CdtrAgtAcct>",
                "<CdtrAgt><FinInstnId><BICFI>ZZZZDEF0</BICFI></FinInstnId></CdtrAgt>");
    assertThat(submitMessage(transaction)).isEqualTo("1 failed");
    nextClient.hasOpenSubmission = true;

    assertThat(submitMessage(transaction)).isEqualTo("1 pending");
  }

  @Test
  void staleLedgerDoesNotShowThatTheBankIsUnmigrated() {
    nextClient.isStale = true;
    nextClient.lacksMigration = true;

    assertThatThrownBy(() -> submitRows("1,,Anna"))
        .hasMessageContaining("stale")
        .hasMessageNotContaining("not migrated");
  }

  @Test
  void repeatsAPaidFileWhoseRowResemblesATotal() {
    String text = "from,to,amount,currency,name\n1,3,5,EUR,Al\n1,3,6,EUR,Bo\n1,3,11,EUR,Cy\n";
    assertThatThrownBy(() -> submitFile("batch.csv", text, "--batch=payroll"))
        .isInstanceOf(InputException.class)
        .hasMessageContaining("may be a row of totals");
    assertThat(ledger.listSenders()).isEmpty();
    submitFile("batch.csv", text, "--batch=payroll", "--control-total=22");

    assertThat(submitFile("batch.csv", text, "--batch=payroll"))
        .isEqualTo("0 already_settled already_settled already_settled");
  }

  @Test
  void reportsItsOwnLatePaymentAsSettled() {
    nextClient.delaysRequests = true;
    nextClient.callListener = _ -> ledger.deliverDelayedRequest(new Random(1));

    assertThat(submitRows("1,,Anna", "2,,Bob")).isEqualTo("0 settled settled");
    assertThat(submitRows("1,,Anna", "2,,Bob")).isEqualTo("0 already_settled already_settled");
  }

  @Test
  void paysInsertedRowOfBatchOnlyUnderANewName() {
    submitBatch("INV-1,", "INV-2,");

    assertThat(submitBatch("INV-3,", "INV-1,", "INV-2,"))
        .isEqualTo("1 conflict already_settled already_settled");
    assertThat(lastRun.rows().getFirst().transferId()).isNull();
    assertThat(submitFile("added.csv", formatCsv("ledger_reference", "INV-3"), "--batch=added"))
        .isEqualTo("0 settled");
    assertThat(listReferences()).containsExactlyInAnyOrder("INV-1", "INV-2", "INV-3");
  }

  @Test
  void matchesRowsOfBatchWhoseReferencesAreTags() {
    String first = "file:00000000000a:00000000000b,";
    String second = "file:00000000000c:00000000000b,";
    submitBatch(first, second);

    assertThat(submitBatch(second, first)).isEqualTo("0 already_settled already_settled");
    assertThat(submitBatch(",", first, second))
        .isEqualTo("1 conflict already_settled already_settled");
  }

  @Test
  void sendsNoBatchRowWhileAPaymentMatchesNone() {
    submitBatch(",Zoe 2027-01-07");

    assertThat(submitBatch(",Anna 07.01.2027", ",Zoe 07.01.2027")).isEqualTo("1 conflict conflict");
    assertThat(ledger.listPayments()).hasSize(1);
    assertThat(submitBatch(",Anna 2027-01-07", ",Zoe 2027-01-07"))
        .isEqualTo("1 conflict already_settled");
  }

  @Test
  void sendsNoEditedBatchRowWhoseOldAmountAnotherRowHas() {
    submitAmounts("5.00,Anna");

    assertThat(submitAmounts("6.00,Anna", "5.00,Mei")).isEqualTo("1 conflict conflict");
  }

  @Test
  void sendsNoBatchWhoseAmountsAreExchangedDuringARun() {
    runBeforePayment(
        2, () -> assertThat(submitAmounts("6.00,Anna", "5.00,Mei")).isEqualTo("1 pending pending"));

    assertThat(submitAmounts("5.00,Anna", "6.00,Mei")).isEqualTo("0 settled settled");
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

    assertThat(submitBatch(",Anna", ",Mei", ",Zoe")).isEqualTo("1 pending already_settled pending");
    assertThat(submitBatch(",Anna", ",Mei")).isEqualTo("0 settled already_settled");
    assertThat(submitBatch(",Anna", ",Mei", ",Zoe"))
        .isEqualTo("1 already_settled already_settled conflict");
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

  @Test
  void keepsFailureFinalInTheOtherSpellingOfUuid() {
    String file = "id,from,to,amount,currency\nac9e6679-7425-40de-944b-e07fc1f90ae7,1,9,5,EUR\n";

    assertThat(submitFile("ids.csv", file)).isEqualTo("1 failed");
    assertThat(submitFile("ids.csv", file.replace("-", "").replace(",9,", ",3,")))
        .isEqualTo("1 conflict");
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
  void rejectsNoPaidRowWhoseLookupFails() {
    submitTransaction("TX-1", UETR, "rent");
    killBeforePayment(1);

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

  @Test
  void rejectsNoPaidRowOnStaleLedger() {
    submitBatch(",Zoe", ",Anna");
    submitTransaction("TX-1", UETR, "rent");

    nextClient.isStale = true;
    assertThat(submitBatch(",Anna", ",Zoe")).isEqualTo("0 already_settled already_settled");

    nextClient.isStale = true;
    assertThat(submitTransaction("TX-1", null, "rent")).isEqualTo("1 already_settled");
  }

  @Test
  void reportsNoUnpaidPeriodAsPaidOnStaleLedger() {
    submitBatch(",2027.1");
    nextClient.isStale = true;

    assertThat(submitBatch(",2027.10", ",2027.1")).isEqualTo("1 conflict already_settled");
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
  void reportsOnePaymentOnTwoMachines() {
    List<String> results = new ArrayList<>();
    runBeforePayment(1, () -> results.add(submitRows("1,RENT,")));
    results.add(submitRows("1,RENT,"));

    assertThat(results)
        .hasSize(2)
        .contains("0 settled")
        .isSubsetOf("0 settled", "0 already_settled");
    assertThat(ledger.listSenders()).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "The transfers of two runs of a CSV file are identical, and so are their receipts.",
      withExceptions = AssertionError.class)
  void reportsRowAsSettledOnOnlyOneMachine() {
    List<String> results = new ArrayList<>();
    runBeforePayment(1, () -> results.add(submitRows("1,RENT,")));
    results.add(submitRows("1,RENT,"));

    assertThat(results).containsExactlyInAnyOrder("0 settled", "0 already_settled");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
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
    assertThat(ledger.listSenders()).hasSize(1);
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

    assertThat(results).hasSize(3).allMatch(result -> result.matches("0( (already_)?settled){3}"));
    assertThat(String.join(" ", results).split(" ", -1)).filteredOn("settled"::equals).hasSize(3);
    assertThat(ledger.listSenders()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reportsRowsAsSettledDespiteOverlappingRunThatSentNone(boolean isCsv) {
    runBeforePayment(
        2,
        () -> {
          killBeforePayment(1);
          submitTwoPayments(isCsv);
        });

    assertThat(submitTwoPayments(isCsv)).isEqualTo("0 settled settled");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reportsPaidRowOfResumedFileDespiteOutage(boolean isCsv) {
    killBeforePayment(1);
    submitTwoPayments(isCsv);
    SimulatedLedger.Client client = nextClient;
    runBeforePayment(2, () -> client.isStale = true);

    assertThat(submitTwoPayments(isCsv)).isEqualTo("1 settled pending");
  }

  @Test
  void reportsRowAsSettledOnOnlyOneMachineDespiteOutage() {
    SimulatedLedger.Client client = nextClient;
    runBeforePayment(
        1,
        () -> {
          submitTransactionIds("TX-1");
          client.callListener = _ -> client.isDisconnected = true;
        });

    assertThat(submitTransactionIds("TX-1")).isEqualTo("0 already_settled");
    assertThat(ledger.listSenders()).hasSize(1);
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
  void sendsNoBatchWhosePeriodsAreExchangedDuringARun() {
    killBeforePayment(2);
    submitAmounts("5.00,2027.1", "6.00,2027.10");

    assertThat(submitAmounts("6.00,2027.1", "5.00,2027.10")).isEqualTo("1 pending pending");
  }

  @Test
  void resumesSortedPeriodsWithTheIdsOfTheKilledRun() {
    killBeforePayment(2);
    submitBatch(",2027.1", ",2027.10");
    List<UUID> ids = lastRun.rows().stream().map(SimulatedRun.Row::transferId).toList();

    assertThat(submitBatch(",2027.10", ",2027.1"))
        .isIn("0 settled already_settled", "0 already_settled settled");
    assertThat(lastRun.rows()).extracting(SimulatedRun.Row::transferId).isEqualTo(ids.reversed());
  }

  @Test
  void sendsNoEditedBatchDespiteUnchangedOption() {
    submitBatch(",Zoe");

    assertThat(
            submitFile(
                "batch.csv", formatCsv("note", "Anna", "Zoey"), "--batch=payroll", "--unchanged"))
        .isEqualTo("1 conflict conflict");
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
  void answersMessageWhoseFirstClaimIsRefused() {
    SimulatedLedger.Client client = nextClient;
    runBeforeSubmission(_ -> true, 1, () -> client.isStale = true);

    assertThat(submitTransaction("TX-1", UETR, "rent")).isEqualTo("1 pending");
  }

  @ParameterizedTest
  @CsvSource({"''", "RENT"})
  void reportsNoInsertedBatchRowThatDiffersInTrailingZerosAsPaid(String reference) {
    submitBatch(reference + ",2027.1");

    assertThat(submitBatch(reference + ",2027.10", reference + ",2027.1"))
        .isEqualTo("1 conflict already_settled");
    assertThat(submitBatch(reference + ",2027.100", reference + ",2027.1", reference + ",2027.10"))
        .isEqualTo("1 conflict already_settled conflict");
  }

  @Test
  void paysConflictingTransactionOnceBothIdsAreNew() {
    submitTransaction("TX-1", null, "January");
    submitTransaction("TX-1", UETR, "February");

    assertThat(readJoinedResult()).contains("both a new TxId and a new UETR");
    assertThat(submitTransaction("TX-2", OTHER_UETR, "February")).isEqualTo("0 settled");
    assertThat(submitTransaction("TX-3", UETR, "February")).isEqualTo("1 conflict");
    assertThat(ledger.listPayments()).hasSize(2);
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
    assertThat(submitTransaction("TX-1", UUID.randomUUID(), "tax")).isEqualTo("1 conflict");
  }

  @Test
  void reportsConflictOfTxIdOnlyOnceItsUetrIsRecorded() {
    submitTransaction("TX-1", OTHER_UETR, "fee");
    nextClient.delaysRequests = true;

    assertThat(submitTransaction("TX-1", UETR, "rent")).isEqualTo("1 pending");
    assertThat(submitTransaction("TX-1", UETR, "rent")).isEqualTo("1 conflict");
  }

  @Test
  void keepsConflictOfTxIdFinalWhenRewrittenResendAddsUetr() {
    submitTransaction("TX-1", OTHER_UETR, "fee");
    submitTransaction("TX-1", null, "2027-01-07");

    assertThat(submitTransaction("TX-1", UETR, "07.01.2027")).isEqualTo("1 conflict");
  }

  @Test
  void paysNoResendThatKeepsTheUetrOfAConflict() {
    submitTransaction("TX-1", null, "2027-01-07");

    assertThat(submitTransaction("TX-1", UETR, "07.01.2027")).isEqualTo("1 conflict");
    assertThat(readJoinedResult()).contains("a new TxId and a new UETR");
    assertThat(submitTransaction("TX-2", UETR, "07.01.2027")).isEqualTo("1 conflict");
    assertThat(submitTransaction("TX-3", UETR, "2027-01-07")).isEqualTo("1 already_settled");
    assertThat(submitTransaction("TX-4", OTHER_UETR, "07.01.2027")).isEqualTo("0 settled");
  }

  @Test
  void recordsOneEntryForEachPaymentAndNoneForARepeat() {
    for (int run = 0; run < 2; run++) {
      assertThat(submitRows("1,RENT,2027.10", "ac9e6679742540de944be07fc1f90ae7,,"))
          .startsWith("0");
      assertThat(submitBatch("INV-1,Anna", ",Mei", ",Zoe")).startsWith("0");
      assertThat(submitFile("single.csv", formatCsv("note", "Anna"), "--batch=single"))
          .startsWith("0");
      assertThat(submitTransaction("TX-1", UETR, "2027.10")).startsWith("0");
      assertThat(ledger.listSenders()).hasSize(7);
    }
    assertThat(listReferences()).containsOnly("RENT", "INV-1", "");
  }

  @Test
  void rejectsSecondUetrOfATxId() {
    submitTransaction("TX-1", UETR, "rent");
    assertThat(submitTransaction("TX-1", OTHER_UETR, "rent")).isEqualTo("1 conflict");
    assertThat(submitTransaction(null, OTHER_UETR, "rent")).isEqualTo("1 conflict");
  }

  @Test
  void keysOnTheUetrAloneForABankThatReusesTxIds() {
    ledger.keyPolicy = KeyPolicy.UETR_ONLY;
    assertThat(submitTwoUetrsWithOneTxId()).isEqualTo("0 settled settled");
    assertThat(submitTransaction("2", OTHER_UETR, "rent")).isEqualTo("1 already_settled");
    assertThatThrownBy(() -> submitTransaction("1", null, "rent"))
        .isInstanceOf(InputException.class)
        .hasMessageContaining("PmtId/UETR is missing");
    assertThat(ledger.listSenders()).hasSize(2);
  }

  @Test
  void sendsNothingOfMessageThatRepeatsATxId() {
    assertThatThrownBy(this::submitTwoUetrsWithOneTxId)
        .isInstanceOf(InputException.class)
        .hasMessageContaining("--uetr-only");
    assertThat(ledger.keyPolicy).isNull();
  }

  @Test
  void recordsTheDefaultPolicyBeforeItsFirstTxId() {
    submitTransaction(null, UETR, "rent");
    assertThat(ledger.keyPolicy).isNull();
    runBeforePayment(1, () -> assertThat(ledger.keyPolicy).isEqualTo(KeyPolicy.UETR_AND_TX_ID));
    assertThat(submitTransaction("TX-1", null, "rent")).isEqualTo("0 settled");
  }

  @Test
  void reportsCancelledRowsUnderEachOfTheirKeys() {
    cancelPayment(PaymentKeys.findId("PAY-1"));
    cancelPayment(PaymentKeys.deriveFromTransactionId("TX-1"));
    assertThat(submitRows("pay-1,,", "PAY-2,,")).isEqualTo("1 cancelled settled");
    assertThat(submitTransaction("TX-1", UETR, "rent")).isEqualTo("1 cancelled");
    assertThat(submitTransaction(null, UETR, "rent")).isEqualTo("1 cancelled");
    assertThat(ledger.listPayments()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void bindsAndFinishesBatchWhicheverRowIsCancelled(int rowIndex) {
    nextClient = new SimulatedLedger().createClient();
    submitBatch(",Anna", ",Mei", ",Zoe");
    cancelPayment(lastRun.rows().get(rowIndex).transferId());

    assertThat(submitBatch(",Anna", ",Mei", ",Zoe"))
        .isEqualTo(
            "1" + " settled".repeat(rowIndex) + " cancelled" + " settled".repeat(2 - rowIndex));
    assertThat(submitAmounts("6.00,Anna")).isEqualTo("1 conflict");
    assertThat(ledger.listPayments()).hasSize(2);
  }

  @Test
  void paysOnlyOneOfTwoFilesThatRaceForABatchName() {
    runBeforePayment(
        1, () -> assertThat(submitAmounts("6.00,Anna", "5.00,Mei")).isEqualTo("0 settled settled"));
    assertThat(submitAmounts("5.00,Anna", "6.00,Mei")).isEqualTo("1 conflict conflict");
    assertThat(ledger.listPayments()).hasSize(2);
  }

  /** The loser's first row uses up its ID, which a row of the winner has too. */
  @ParameterizedTest
  @CsvSource({"5,5", "6,6", "7,7", "8,8", "5,6", "6,5"})
  void paysEveryRowOfTheFileThatWinsABatchName(int amount, int otherAmount) {
    String[] rows = {otherAmount + ",Anna", amount + ",Anna"};
    nextClient.delaysRequests = true;
    assertThat(submitAmounts(rows[1])).isEqualTo("1 pending");
    SimulatedLedger.Client client = nextClient;
    runBeforePayment(
        2,
        () -> {
          ledger.deliverDelayedRequest(new Random(0));
          client.isStale = true;
        });
    assertThat(submitAmounts(rows)).isIn("1 settled pending", "1 pending settled");
    assertThat(submitAmounts(rows[1])).isIn("1 pending", "1 already_settled");
    assertThat(ledger.listPayments()).hasSize(1);

    assertThat(submitAmounts(rows)).isIn("0 settled already_settled", "0 already_settled settled");
    assertThat(submitAmounts(rows)).isEqualTo("0 already_settled already_settled");
    assertThat(submitAmounts(rows[1])).isEqualTo("1 already_settled");
    assertThat(ledger.listPayments()).hasSize(2);
  }

  @Test
  void showsTheIdsOfABatchOnlyOnceItsNameIsBound() {
    killBeforePayment(1);
    submitBatch(",Anna", ",Mei");
    assertThat(lastRun.rows()).extracting(SimulatedRun.Row::transferId).containsOnlyNulls();
    killBeforePayment(2);
    submitBatch(",Anna", ",Mei");
    assertThat(lastRun.rows()).extracting(SimulatedRun.Row::transferId).doesNotContainNull();
  }

  private void cancelPayment(UUID key) {
    assertThat(nextClient.readStatus().migrationPosition()).hasValue(0);
    nextClient.submit(Transfer.createCancellation(key, null)).join();
  }

  private String submitTwoUetrsWithOneTxId() {
    return submitMessage(
        SimulatedRun.formatTransaction("1", UETR, 3, 5, "rent"),
        SimulatedRun.formatTransaction("1", OTHER_UETR, 3, 5, "rent"));
  }

  private String submitTwoPayments(boolean isCsv) {
    return isCsv ? submitRows("1,RENT,", "2,,") : submitTransactionIds("TX-1", "TX-2");
  }
}
