package io.kestrel.cli.file;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.common.CommandFailure;
import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.entry.ResultCode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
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

  /** {@code index} counts the runs in the order of their starts. */
  private record Run(int index, ModelFile.Version version, SimulatedRun result) {}

  /** An entry, with the run and the row that submitted it. */
  private record Payment(TransferReceipt entry, Run run, ModelFile.Row row) {}

  private final class History {
    private static final int RUN_COUNT = 8;

    private final ModelFile.Kind kind;
    private final Random random;
    private final ModelFile file;
    private final SimulatedLedger ledger = new SimulatedLedger();
    private final List<ModelFile.Version> versions = new ArrayList<>();
    private final Map<SimulatedLedger.Client, Run> runs = new LinkedHashMap<>();
    private final List<ModelFile.Version> unfinishedVersions = new ArrayList<>();
    private int startedCount;

    History(ModelFile.Kind kind, int seed) {
      this.kind = kind;
      random = Random.from(new SplittableRandom(seed));
      file = new ModelFile(kind, random);
    }

    void runAndCheck() {
      while (versions.size() < RUN_COUNT) {
        submitNextVersion();
      }
      // Without faults, each round of repeats finishes at least one version.
      while (!unfinishedVersions.isEmpty()) {
        List<ModelFile.Version> repeats = List.copyOf(unfinishedVersions);
        unfinishedVersions.clear();
        repeats.forEach(version -> submitVersion(version, ledger.createClient()));
        assertThat(unfinishedVersions)
            .as("versions that stay pending")
            .hasSizeLessThan(repeats.size());
      }
      do {
        checkResults();
      } while (ledger.deliverDelayedRequest(random));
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
      Path path = directory.resolve(index + (kind == ModelFile.Kind.PACS008 ? ".xml" : ".csv"));
      SimulatedRun result;
      try {
        result =
            kind == ModelFile.Kind.BATCH
                ? SimulatedRun.submitFile(client, path, version.text(), "--batch=payroll")
                : SimulatedRun.submitFile(client, path, version.text());
      } catch (CommandFailure _) {
        unfinishedVersions.add(version);
        return;
      }
      runs.put(client, new Run(index, version, result));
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

    private void checkResults() {
      Map<Integer, Payment> payments = new HashMap<>();
      for (TransferReceipt entry : ledger.listPayments()) {
        Run run = runs.get(ledger.getSender(entry));
        List<UUID> ids = run.result.rows().stream().map(SimulatedRun.Row::transferId).toList();
        ModelFile.Row row = run.version.rows().get(ids.indexOf(entry.getTransfer().id()));
        assertThat(payments.put(row.payment(), new Payment(entry, run, row)))
            .as("earlier payment of %s", row)
            .isNull();
      }
      for (Run run : runs.values()) {
        for (int index = 0; index < run.version.rows().size(); index++) {
          ModelFile.Row row = run.version.rows().get(index);
          SimulatedRun.Row result = run.result.rows().get(index);
          Payment payment = payments.get(row.payment());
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

    private boolean isTrueResult(
        Run run, ModelFile.Row row, SimulatedRun.Row result, Payment payment) {
      return switch (result.status()) {
        case "pending" -> true;
        // Only a file that is submitted later may pay this very row.
        case "conflict" ->
            versions.getLast().mayConflict()
                && (payment == null
                    ? kind == ModelFile.Kind.BATCH
                    : payment.row.isRewritten() != row.isRewritten()
                        || payment.row.amount() != row.amount()
                        || (kind == ModelFile.Kind.BATCH && payment.run.index > run.index));
        default ->
            payment != null
                && payment.entry.getTransfer().id().equals(result.transferId())
                && (payment.entry.getResult() != ResultCode.OK) == result.status().equals("failed");
      };
    }
  }
}
