package io.kestrel.paymentfiles;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.TransferReceipt;
import io.kestrel.command.CommandFailure;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.protocol.transfer.Transfer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Submits seeded sequences of edits to a file, with kills, outages, delayed requests and concurrent
 * runs, and compares every result with the ledger.
 */
class PaymentFileModelTest {
  private static final int FIRST_SEED = Integer.getInteger("kestrel.file.firstSeed", 0);
  private static final int SEED_COUNT = Integer.getInteger("kestrel.file.seedCount", 60);

  @TempDir private Path directory;

  @ParameterizedTest
  @EnumSource
  void paysNothingTwiceAndReportsOnlyTrueResults(ModelFile.Kind kind) {
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
      try {
        new History(kind, seed).runAndCheck();
      } catch (AssertionError | RuntimeException failure) {
        throw new AssertionError(
            "kind=%s failed; replay it with -Dkestrel.file.firstSeed=%d".formatted(kind, seed),
            failure);
      }
    }
  }

  /** A delayed payment arrives between two reads of a batch from which a row was removed. */
  @Test
  void rejectsNoRowWhosePaymentArrivesDuringTheRun() {
    new History(ModelFile.Kind.BATCH, 106).runAndCheck();
  }

  /** {@code index} counts the runs in the order of their starts. */
  private record Run(
      int index,
      int earlierPaymentCount,
      List<SimulatedLedger.Client> earlierSenders,
      ModelFile.Version version,
      SimulatedRun result) {
    @Override
    public String toString() {
      return "run %d (%s) of%n%s".formatted(index, result.formatStatuses(), version.text());
    }
  }

  /** An entry, with the run and the row that submitted it. */
  private record Payment(TransferReceipt entry, Run run, ModelFile.Row row) {
    @Override
    public String toString() {
      return "id=%s for %s by %s".formatted(entry.getTransfer().id(), row, run);
    }
  }

  /** A batch's result has no IDs while the outcome of its first row is unknown. */
  private static int findBatchRowIndex(String text, Transfer recorded) {
    try (InstructionSpool spool = new InstructionSpool()) {
      new CsvReader(new NamedBatch("payroll"), null, false)
          .readInstructions(
              new RecordLimitInputStream(new ByteArrayInputStream(text.getBytes(UTF_8))), spool);
      spool.startReading();
      return spool.readPage().stream()
          .map(row -> FileTag.matchTransfer(row, FileTag.findTag(recorded).rowsHash(), recorded))
          .toList()
          .indexOf(Match.SAME_FILE);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private final class History {
    private static final int RUN_COUNT = 8;

    private final ModelFile.Kind kind;
    private final Random random;
    private final ModelFile file;
    private final SimulatedLedger ledger = new SimulatedLedger();
    private final List<ModelFile.Version> versions = new ArrayList<>();
    private final Map<SimulatedLedger.Client, Run> runs = new LinkedHashMap<>();
    private final List<ModelFile.Version> unfinishedVersions = new ArrayList<>();

    private final Set<Integer> legacyPayments = new HashSet<>();
    private int startedCount;

    History(ModelFile.Kind kind, int seed) {
      this.kind = kind;
      random = Random.from(new SplittableRandom(seed));
      file = new ModelFile(kind, random);
      ledger.keyPolicy = kind == ModelFile.Kind.SHARED_TXIDS ? KeyPolicy.UETR_ONLY : null;
    }

    void runAndCheck() {
      if (kind.isLegacyBatch() || kind.isLegacyMessage()) {
        submitLegacyVersion();
      }
      while (versions.size() < RUN_COUNT) {
        submitNextVersion();
      }
      checkResults();
      // Without faults, each round of repeats finishes at least one version.
      while (!unfinishedVersions.isEmpty()) {
        List<ModelFile.Version> repeats = List.copyOf(unfinishedVersions);
        unfinishedVersions.clear();
        repeats.forEach(version -> submitVersion(version, ledger.createClient()));
        // An edited file of an earlier release may stay held until its rows are restored.
        if ((kind.isLegacyBatch() || kind.isLegacyMessage())
            && unfinishedVersions.equals(repeats)
            && !repeats.contains(versions.getFirst())) {
          break;
        }
        assertThat(unfinishedVersions)
            .as("versions that stay pending")
            .hasSizeLessThan(repeats.size());
      }
      do {
        checkResults();
      } while (ledger.deliverDelayedRequest(random));
    }

    private void submitLegacyVersion() {
      ModelFile.Version version = file.createNextVersion();
      versions.add(version);
      unfinishedVersions.add(version);
      SimulatedLedger.Client client = ledger.createClient();
      int paidCount = random.nextInt(1, 2 * version.rows().size() + 1);
      SimulatedRun result =
          kind.isBatch()
              ? LegacyRun.submitBatch(
                  client,
                  "payroll",
                  version.text(),
                  paidCount,
                  kind == ModelFile.Kind.SECOND_RELEASE_BATCH)
              : LegacyRun.submitMessage(
                  client, version.text(), paidCount, kind == ModelFile.Kind.SECOND_RELEASE_PACS008);
      version.rows().stream()
          .limit(paidCount)
          .forEach(
              row -> {
                file.addFinalRow(row);
                legacyPayments.add(row.payment());
              });
      runs.put(client, new Run(startedCount++, 0, List.of(), version, result));
    }

    private void submitNextVersion() {
      ModelFile.Version version = file.createNextVersion();
      versions.add(version);
      SimulatedLedger.Client client = ledger.createClient();
      client.isStale = random.nextInt(8) == 0;
      if (random.nextInt(4) != 0) {
        client.callListener = transfer -> injectFault(client, transfer == null ? 100 : 30);
      }
      submitVersion(version, client);
    }

    private void injectFault(SimulatedLedger.Client client, int meanInterval) {
      switch (random.nextInt(meanInterval)) {
        case 0 -> client.isDisconnected = true;
        case 1 -> client.isStale = !client.isStale;
        case 2 -> client.delaysRequests = !client.delaysRequests;
        case 3, 4, 5 -> {
          if (versions.size() < RUN_COUNT) {
            submitNextVersion();
          }
        }
        default -> {
          if (random.nextInt(6) == 0) {
            ledger.deliverDelayedRequest(random);
          }
        }
      }
    }

    private void submitVersion(ModelFile.Version version, SimulatedLedger.Client client) {
      int index = startedCount++;
      Path path = directory.resolve(index + (kind.isMessage() ? ".xml" : ".csv"));
      int earlierPaymentCount = ledger.listPayments().size();
      List<SimulatedLedger.Client> earlierSenders = ledger.listSenders();
      boolean isUnchanged = kind.isLegacyBatch() && version.equals(versions.getFirst());
      SimulatedRun result;
      try {
        result =
            kind.isBatch()
                ? SimulatedRun.submitFile(
                    client, path, version.text(), "--batch=payroll", "--unchanged=" + isUnchanged)
                : SimulatedRun.submitFile(client, path, version.text(), listDecisions(version));
      } catch (CommandFailure _) {
        unfinishedVersions.add(version);
        return;
      }
      runs.put(client, new Run(index, earlierPaymentCount, earlierSenders, version, result));
      List<ModelFile.Row> finalRows =
          IntStream.range(0, version.rows().size())
              .filter(row -> !result.rows().get(row).status().equals("pending"))
              .mapToObj(version.rows()::get)
              .toList();
      finalRows.forEach(file::addFinalRow);
      if (finalRows.size() < version.rows().size()) {
        unfinishedVersions.add(version);
      }
    }

    /**
     * Declares the rows as new that a run left pending, and that the earlier release did not pay.
     */
    private String[] listDecisions(ModelFile.Version version) {
      return runs.values().stream()
          .filter(run -> kind.isLegacyMessage() && run.version.equals(version))
          .flatMap(
              run ->
                  IntStream.range(0, version.rows().size())
                      .filter(row -> !legacyPayments.contains(version.rows().get(row).payment()))
                      .mapToObj(run.result.rows()::get))
          .filter(row -> row.status().equals("pending"))
          .map(row -> "--new-payment=" + row.transferId())
          .toArray(String[]::new);
    }

    private void checkResults() {
      assertThat(
              runs.values().stream()
                  .filter(_ -> kind.isMessage())
                  .flatMap(run -> run.result.rows().stream())
                  .filter(row -> row.status().equals("settled")))
          .as("transactions that runs report as settled")
          .doesNotHaveDuplicates();
      Map<Integer, Payment> payments = new HashMap<>();
      for (TransferReceipt entry : ledger.listPayments()) {
        Run run = runs.get(ledger.getSender(entry));
        List<UUID> ids = run.result.rows().stream().map(SimulatedRun.Row::transferId).toList();
        int rowIndex = ids.indexOf(entry.getTransfer().id());
        ModelFile.Row row =
            run.version
                .rows()
                .get(
                    rowIndex < 0
                        ? findBatchRowIndex(run.version.text(), entry.getTransfer())
                        : rowIndex);
        assertThat(payments.put(row.payment(), new Payment(entry, run, row)))
            .as("earlier payment of %s", row)
            .isNull();
      }
      for (Run run : runs.values()) {
        for (int index = 0; index < run.version.rows().size(); index++) {
          ModelFile.Row row = run.version.rows().get(index);
          SimulatedRun.Row result = run.result.rows().get(index);
          Payment payment = payments.get(row.payment());
          if (isUndecidable(run, row, result, payments)) {
            continue;
          }
          assertThat(isTrueResult(run, row, result, payment))
              .as("%s of %s in %s, with %s", result, row, run, payment)
              .isTrue();
          if (run.result.exitCode() == 0) {
            assertThat(result.status()).endsWith("settled");
            assertThat(payment.run.version.rows())
                .as("the file that paid %s of %s", row, run)
                .hasSameSizeAs(run.version.rows());
          }
        }
      }
    }

    /**
     * Returns whether the result names another row's entry that the ledger cannot tell from the
     * row's own: one of an earlier release, or one that differs in trailing zeros and whose row has
     * left the file.
     */
    private boolean isUndecidable(
        Run run, ModelFile.Row row, SimulatedRun.Row result, Map<Integer, Payment> payments) {
      return List.of("already_settled", "failed").contains(result.status())
          && payments.values().stream()
              .filter(payment -> payment.entry.getTransfer().id().equals(result.transferId()))
              .anyMatch(
                  payment ->
                      (kind.isLegacyBatch() && payment.run.index == 0)
                          || (run.result.exitCode() == 1
                              && file.differsOnlyInZeros(row, payment.row)
                              && run.version.rows().stream()
                                  .noneMatch(payment.row::hasEqualCells)));
    }

    private boolean isTrueResult(
        Run run, ModelFile.Row row, SimulatedRun.Row result, Payment payment) {
      if (result.status().equals("settled")
          && payment != null
          && ledger.listPayments().indexOf(payment.entry) < run.earlierPaymentCount) {
        return false;
      }
      // A batch is immutable, so a row of another form is rejected. No run may pay it then.
      if (kind.isBatch() && result.status().equals("conflict") && payment == null) {
        return result.transferId() == null;
      }
      return switch (result.status()) {
        case "pending" -> true;
        // Only a run that had recorded nothing yet may pay this very row.
        case "conflict" ->
            versions.getLast().mayConflict()
                && payment != null
                && (payment.row.isRewritten() != row.isRewritten()
                    || payment.row.amount() != row.amount()
                    || (kind.isBatch()
                        && payment.run.version.hasLostZeros()
                        && !run.version.hasLostZeros())
                    || (kind.isBatch()
                        && !run.earlierSenders.contains(ledger.getSender(payment.entry))));
        default ->
            payment != null
                && payment.entry.getTransfer().id().equals(result.transferId())
                && (payment.entry.getResult() != ResultCode.OK) == result.status().equals("failed");
      };
    }
  }
}
