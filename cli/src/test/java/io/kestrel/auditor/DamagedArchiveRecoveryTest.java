package io.kestrel.auditor;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.CommandResult;
import io.kestrel.protocol.command.RegistryOperation.ResumeBank;
import io.kestrel.protocol.command.RegistryOperation.SuspendBank;
import io.kestrel.storage.entries.IntactBlockScanner;
import io.kestrel.storage.entries.SealedSegmentWriter;
import io.kestrel.storage.entries.SegmentLayout;
import io.kestrel.support.GenesisFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Recovers from archives of three segments. */
class DamagedArchiveRecoveryTest {
  private static final int SEGMENT_COUNT = 3;
  private static final int COMMAND_POSITION = 150_001;
  private static final List<byte[]> OBJECTS = new ArrayList<>();

  @TempDir private static Path genesisDirectory;
  private static int lastRequestEnd;

  @TempDir private Path directory;

  @BeforeAll
  static void createObjects() throws IOException {
    SampleLedger ledger = new SampleLedger();
    while (ledger.entries.size() <= SEGMENT_COUNT << SegmentLayout.DEFAULT.segmentLevel()) {
      lastRequestEnd = ledger.entries.size();
      ledger.addTransfers(1000);
      if (ledger.entries.size() == COMMAND_POSITION) {
        ledger.addCommand(new SuspendBank(1), new ResumeBank(1));
      }
    }
    for (int index = 0; index < SEGMENT_COUNT; index++) {
      ByteArrayOutputStream object = new ByteArrayOutputStream();
      SealedSegmentWriter.writeSegment(
          SegmentLayout.DEFAULT,
          index,
          range -> ledger.entries.subList((int) range.start(), (int) range.end()),
          object);
      OBJECTS.add(object.toByteArray());
    }
    GenesisFile.write(genesisDirectory.resolve("genesis.toml"), ledger.genesis);
  }

  @Test
  void namesAMissingObjectAndTheEntriesAfterIt() throws IOException {
    Path archive = writeArchive("archive");
    Files.delete(archive.resolve("segment-1.name"));

    CommandResult result = extractArchive(archive);

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errorOutput()).contains("segment-1");
    assertThat(runRecover("inspect", archive + ".extracted").output())
        .contains("shows entries up to size=196608")
        .containsPattern("Void, to be repeated: .*SuspendBank.*, at position " + COMMAND_POSITION);
  }

  @Test
  void namesTheLastObjectsThatACatalogLists() throws IOException {
    Path archive = writeArchive("archive");
    Files.delete(archive.resolve("segment-1.name"));
    Files.delete(archive.resolve("segment-2.name"));
    Files.writeString(archive.resolve("catalog.name"), "segment-0 \nsegment-1 \nsegment-2 \n");

    CommandResult result = extractArchive(archive);

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errorOutput()).contains("segment-1 to segment-2 is missing");
    assertThat(runRecover("inspect", archive + ".extracted").output())
        .contains("an archive of 196608 entries");
  }

  @Test
  void joinsArchivesThatAreDamagedInDifferentBlocks() throws IOException {
    Path first = writeArchive("first");
    Path second = writeArchive("second");
    flipBit(first.resolve("segment-0.name"), 5_000);
    flipBit(first.resolve("segment-2.name"), 50_000);
    flipBit(second.resolve("segment-2.name"), 5_000);
    flipBit(second.resolve("segment-2.name"), 100_000);

    assertThat(extractArchive(first).errorOutput()).contains("segment-0", "segment-2");
    assertThat(extractArchive(second).errorOutput()).contains("segment-2");
    assertThat(runRecover("inspect", first + ".extracted", second + ".extracted").output())
        .contains("any entry from position %d on".formatted(lastRequestEnd));
  }

  /** The disk has dropped the first two segments, and the archive ends inside a request. */
  @Test
  void joinsAnArchiveWithTheEntriesThatFollowItsLastSegment() throws IOException {
    Path archive = writeArchive("archive");
    Files.delete(archive.resolve("segment-2.name"));
    writeSegment("disk", 2, "", OBJECTS.get(2));

    assertThat(extractArchive(archive).exitCode()).isZero();

    assertThat(runRecover("inspect", archive + ".extracted").output())
        .contains("Lost", "an archive of 131072 entries")
        .doesNotContain("shows entries");
    assertThat(runRecover("inspect", archive + ".extracted", directory.resolve("disk")).output())
        .contains("any entry from position %d on".formatted(lastRequestEnd))
        .doesNotContain("an archive of");
  }

  @Test
  void readsTheIntactBlocksOfQuarantinedSegments() throws IOException {
    writeSegment("disk", 0, "", OBJECTS.get(0));
    flipBit(writeSegment("disk", 1, ".damaged", OBJECTS.get(1)), OBJECTS.get(1).length - 3);
    writeSegment("disk", 2, ".damaged", OBJECTS.get(2));

    assertThat(runRecover("inspect", directory.resolve("disk")).output())
        .contains("any entry from position %d on".formatted(lastRequestEnd));
  }

  @Test
  void prefersAnyOtherSourceToASegmentOfADivergedExecution() throws IOException {
    ByteArrayOutputStream diverged = new ByteArrayOutputStream();
    SealedSegmentWriter.writeSegment(
        SegmentLayout.DEFAULT, 1, _ -> Collections.nCopies(128, new byte[1]), diverged);
    writeSegment("first", 0, "", OBJECTS.get(0));
    writeSegment("first", 1, ".damaged", diverged.toByteArray());
    writeSegment("first", 2, "", OBJECTS.get(2));
    writeSegment("second", 1, "", OBJECTS.get(1));

    assertThat(runRecover("inspect", directory.resolve("first")).output())
        .contains("shows entries up to size=196608");
    assertThat(
            runRecover("inspect", directory.resolve("first"), directory.resolve("second")).output())
        .contains("any entry from position %d on".formatted(lastRequestEnd));
  }

  private Path writeSegment(String diskName, int index, String suffix, byte[] content)
      throws IOException {
    return Files.write(
        Files.createDirectories(directory.resolve(diskName, "entries"))
            .resolve(
                IntactBlockScanner.formatFileName(SegmentLayout.DEFAULT.getSegmentRange(index))
                    + suffix),
        content);
  }

  private Path writeArchive(String name) throws IOException {
    Path archive = Files.createDirectory(directory.resolve(name));
    for (int index = 0; index < SEGMENT_COUNT; index++) {
      Files.write(archive.resolve("segment-%d.name".formatted(index)), OBJECTS.get(index));
    }
    return archive;
  }

  private static void flipBit(Path file, int offset) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[offset] ^= 1;
    Files.write(file, bytes);
  }

  private static CommandResult extractArchive(Path archive) {
    return runRecover("extract", archive, "--output=" + archive + ".extracted");
  }

  private static CommandResult runRecover(String command, Object... arguments) {
    return CommandResult.runCommand(
        Stream.concat(
                Stream.of(
                    "recover", command, "--genesis", genesisDirectory.resolve("genesis.toml")),
                Stream.of(arguments))
            .toArray());
  }
}
