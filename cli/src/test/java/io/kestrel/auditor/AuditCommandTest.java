package io.kestrel.auditor;

import static io.kestrel.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.CommandResult;
import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.storage.disk.Frames;
import io.kestrel.support.GenesisFile;
import io.kestrel.support.PartialFile;
import io.kestrel.testkit.simulator.Simulation;
import io.kestrel.testkit.simulator.SimulationSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AuditCommandTest {
  private final SampleLedger sample = new SampleLedger();

  @TempDir private Path directory;

  @Test
  void reportsTheRootAndTheTotals() throws IOException {
    sample.addTransfers(3);
    sample.writeFiles(directory);
    TreeHead head = sample.computeTreeHead();

    CommandResult result = runOnLedger("audit", "--json", "--checkpoint", "4:" + head.root());

    assertThat(result.exitCode()).isZero();
    assertThat(result.output())
        .contains("\"ledger_root\":\"" + head.root(), "\"issued_amount\":5", "\"balance_sum\":0");
    assertThat(runOnLedger("audit", "--checkpoint", "3:" + head.root()).exitCode()).isEqualTo(1);
  }

  @Test
  void findsAChangeOfAnyByteOfAPartialSegment() throws IOException {
    sample.addTransfers(2);
    sample.writeFiles(directory);
    Path file = findSegmentFile(".partial");
    for (int offset = 0; offset < Files.size(file); offset++) {
      assertChangeIsFound(file, offset);
    }
  }

  @Test
  void findsAChangeInTheBlocksTheIndexAndTheTrailerOfASealedSegment() throws IOException {
    for (int count = 0; count < 64; count++) {
      sample.addTransfers(1024);
    }
    sample.writeFiles(directory);
    assertThat(runOnLedger("audit").output()).contains("Audit passed");
    Path file = findSegmentFile(".segment");
    int size = (int) Files.size(file);
    for (int offset : new int[] {0, size / 2, size - 100, size - 1}) {
      assertChangeIsFound(file, offset);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ledgerOfACrashedReplicaEndsAtItsLastWholeRequest(boolean isBlockTorn) throws IOException {
    sample.addTransfers(100);
    TreeHead expectedHead = sample.computeTreeHead();
    sample.addTransfers(100);
    sample.entries.removeLast();
    sample.writeFiles(directory);
    if (isBlockTorn) {
      try (FileChannel file =
          FileChannel.open(findSegmentFile(".partial"), StandardOpenOption.WRITE)) {
        file.truncate(file.size() - 100);
      }
    }
    assertThat(runOnLedger("audit").exitCode()).as("without a log").isEqualTo(1);
    Files.createFile(directory.resolve("data/log/0000000000000000001.log"));

    assertThat(runOnLedger("audit").output())
        .contains("Audit passed", expectedHead.root().toString());
    assertThat(
            runOnLedger("ledger", "export", "--output", directory.resolve("ledger.csv")).output())
        .contains("Wrote 101 entries");
    TreeHead cutHead = sample.computeTreeHead();
    assertThat(
            runOnLedger("audit", "--checkpoint", cutHead.size() + ":" + cutHead.root()).exitCode())
        .isEqualTo(1);
    for (int offset = 0; offset < 16; offset++) {
      assertChangeIsFound(findSegmentFile(".partial"), offset);
    }
  }

  @Test
  void findsAWrongNodeOrAMissingTrailerAlthoughEveryChecksumHolds() throws IOException {
    for (int count = 0; count < 64; count++) {
      sample.addTransfers(1024);
    }
    sample.writeFiles(directory);
    Path file = findSegmentFile(".segment");
    byte[] original = Files.readAllBytes(file);
    int indexOffset = (int) ByteBuffer.wrap(original).getLong(original.length - Long.BYTES);

    for (int frameOffset : new int[] {0, indexOffset}) {
      byte[] content = original.clone();
      content[frameOffset + Frames.HEADER_BYTES + Frames.getBodyLength(content, frameOffset) - 1] ^=
          1;
      Frames.writeChecksum(content, frameOffset, frameOffset);
      Files.write(file, content);
      assertThat(runOnLedger("audit").output())
          .startsWith("audit failed")
          .contains(frameOffset == 0 ? "Merkle nodes" : "index");
    }
    int trailerBytes = Frames.HEADER_BYTES + 1 + Long.BYTES;
    Files.write(file, Arrays.copyOf(original, original.length - trailerBytes));
    assertThat(runOnLedger("audit").output()).startsWith("audit failed").contains("index");
  }

  @Test
  void exportsOneRowPerEntry() throws IOException {
    sample.addTransfers(1);
    sample.changeEpoch();
    sample.writeFiles(directory);
    Path csv = directory.resolve("ledger.csv");

    assertThat(runOnLedger("ledger", "export", "--output", csv).exitCode()).isZero();

    List<String> rows = Files.readAllLines(csv);
    assertThat(rows.get(0)).endsWith(",scope,command_hash,expiry_ms,signers,operations");
    assertThat(rows.get(1).replaceAll("\\p{XDigit}{64}", "HEX"))
        .contains(
            ",network,HEX,253370764800000,HEX HEX,admit_bank(bank_id=1 name=",
            " open_accounts(bank_id=1 first_account=0 ",
            " currency=EUR credit_limit=");
    assertThat(rows.get(2)).endsWith(",,,,,,");
    assertThat(rows.get(3)).contains(",replica of lagos,", ",replace_epoch_keys(keys=[");
    assertThat(Files.readString(csv).replaceAll("(,[^,\n]*){5}\n", "\n"))
        .isEqualTo(
            """
            position,kind,region,epoch,timestamp_ms,result,bank,transfer_id,payer_account,payee_account,amount,currency,reference_hex,detail
            0,command,lagos,0,1800000000000,ok,,,,,,,,admit_bank open_accounts
            1,transfer,lagos,0,1800000000000,ok,1,00000000-0000-0000-0000-000000000000,0,1,5,EUR,3d31,
            2,command,lagos,0,1800000000000,ok,,,,,,,,replace_epoch_keys
            3,membership,lagos,0,1800000000000,ok,,,,,,,,voters lagos-0 lagos-1 lagos-2 lagos-3
            """);
    assertThat(runOnLedger("ledger", "export", "--output", csv).errorOutput())
        .contains("already exists");
  }

  @Test
  void exportIsReadableByItsOwnerOnly() throws IOException {
    sample.writeFiles(directory);
    Path csv = directory.resolve("ledger.csv");

    runOnLedger("ledger", "export", "--output", csv);

    assertThat(Files.getPosixFilePermissions(csv))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void exportDeletesThePartialFileOfAKilledRunButNotOfARunningOne() throws IOException {
    sample.writeFiles(directory);
    Path csv = directory.resolve("ledger.csv");
    try (PartialFile running = new PartialFile(csv)) {
      running.openOutputStream().write(1);
      Path abandonedFile = Files.writeString(directory.resolve("ledger.csv.0000abcd.partial"), "x");
      // Release 0.5.0 named the file by its process ID, which repeats in a container.
      Files.writeString(Path.of(csv + "." + ProcessHandle.current().pid() + ".partial"), "x");

      assertThat(runOnLedger("ledger", "export", "--output", csv).exitCode()).isZero();

      assertThat(csv).isNotEmptyFile();
      assertThat(abandonedFile).doesNotExist();
      assertThat(running.getPath()).exists();
    }
  }

  @Test
  void exportOfDamagedLedgerFailsAndLeavesNoFile() throws IOException {
    sample.addTransfers(1024);
    sample.writeFiles(directory);
    Path file = findSegmentFile(".partial");
    byte[] content = Files.readAllBytes(file);
    content[content.length / 2] ^= 1;
    Files.write(file, content);

    CommandResult result =
        runOnLedger("ledger", "export", "--output", directory.resolve("ledger.csv"));

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errorOutput()).contains("fail their checksum");
    assertThat(directory.toFile().list()).noneMatch(name -> name.startsWith("ledger.csv"));
  }

  @Test
  void exportRefusesGenesisOfAnotherNetwork() throws IOException {
    sample.writeFiles(directory);
    Path genesisFile = directory.resolve("genesis.toml");
    Files.delete(genesisFile);
    GenesisFile.write(genesisFile, new Simulation(SimulationSettings.create(99, 4)).getGenesis());

    CommandResult result =
        runOnLedger("ledger", "export", "--output", directory.resolve("ledger.csv"));

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.errorOutput()).contains("networkId=");
  }

  @Test
  void refusesADirectoryWithoutALedger() throws IOException {
    GenesisFile.write(directory.resolve("genesis.toml"), sample.genesis);
    CommandResult result = runOnLedger("audit");
    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.errorOutput()).contains("holds no ledger");
  }

  private void assertChangeIsFound(Path file, int offset) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[offset] ^= 1;
    Files.write(file, content);
    CommandResult result = runOnLedger("audit");
    assertThat(result.output()).as("offset=%d", offset).startsWith("audit failed at position=");
    assertThat(result.exitCode()).isEqualTo(1);
    content[offset] ^= 1;
    Files.write(file, content);
  }

  private Path findSegmentFile(String suffix) throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve("data/entries"))) {
      return files.filter(file -> file.toString().endsWith(suffix)).findFirst().orElseThrow();
    }
  }

  private CommandResult runOnLedger(Object... arguments) {
    Stream<Object> source =
        Stream.of(
            "--genesis",
            directory.resolve("genesis.toml"),
            "--data-directory",
            directory.resolve("data"));
    return runCommand(Stream.concat(Stream.of(arguments), source).toArray());
  }
}
