package io.kestrel.cli.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.CommandResult;
import io.kestrel.cli.training.EmbeddedNetwork;
import io.kestrel.core.chain.LogRecord;
import io.kestrel.core.store.WriteAheadLog;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.server.local.Polling;
import io.kestrel.storage.FileStorage;
import io.kestrel.storage.disk.FileSystemDirectory;
import io.kestrel.storage.log.LogRecovery;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A surviving log has a cut, but not the batch with the payment that it orders. */
class MissingBatchRecoveryTest {
  private static final String WARNING = "has a cut whose batches no source has executed";

  @Test
  @Timeout(600)
  void namesTheCutUnlessAnotherSourceExecutesIt(@TempDir Path directory) throws Exception {
    try (EmbeddedNetwork network = new EmbeddedNetwork(directory)) {
      network.start("lagos", "sydney");
      network.admitBank(
          7, "bank", "sydney", "--account=1", "--count=2", "--credit-limit=unlimited");
      EmbeddedNetwork.runCommand(
          "transfer",
          "submit",
          "--from=1",
          "--to=2",
          "--amount=1.00",
          "--currency=EUR",
          "--profile=" + network.getFile("bank.toml"));
      Path disk = network.getFile("lagos-1/data");
      // Two commands precede the payment.
      String wholeLedgerLine = "any entry from position 3 on";
      assertThat(
              Polling.waitUntil(
                  () -> {
                    String output = inspectSources(network, disk);
                    return output.contains(wholeLedgerLine) && !output.contains("Warning");
                  },
                  Duration.ofMinutes(2)))
          .as(() -> inspectSources(network, disk))
          .isTrue();
      List<LogRecord> records = new ArrayList<>();
      LogRecovery.scanRecords(
          new FileSystemDirectory(disk.resolve("log")),
          (_, bytes) -> records.add(ByteReader.decode(bytes, LogRecord::decode)));
      Path whole = writeLog(directory.resolve("whole"), records);
      int index =
          records.indexOf(
              records.stream().filter(RecoverCommandTest::hasRequest).findFirst().orElseThrow());
      records.subList(index, records.size()).removeIf(MissingBatchRecoveryTest::isSydneyBatch);
      Path partial = writeLog(directory.resolve("partial"), records);

      assertThat(inspectSources(network, partial))
          .contains("any entry from position 2 on", "the log of " + partial + " " + WARNING);
      assertThat(inspectSources(network, partial, whole))
          .contains(wholeLedgerLine)
          .doesNotContain("the log of " + partial);
    }
  }

  private static boolean isSydneyBatch(LogRecord record) {
    return record instanceof LogRecord.ReceivedBatch received
        && received.batch().getHeader().clusterId() == 1;
  }

  private static Path writeLog(Path target, List<LogRecord> records) throws IOException {
    try (FileStorage files = FileStorage.open(target, Runnable::run, _ -> {})) {
      WriteAheadLog log = files.getStorage().log();
      var _ = log.replay((_, _) -> {});
      records.forEach(log::append);
      log.sync(() -> {});
    }
    return target;
  }

  private static String inspectSources(EmbeddedNetwork network, Path... sources) {
    CommandResult result =
        CommandResult.runCommand(
            Stream.concat(
                    Stream.of("recover", "inspect", "--genesis", network.getGenesisFile()),
                    Stream.of(sources))
                .toArray());
    return result.output() + result.errorOutput();
  }
}
