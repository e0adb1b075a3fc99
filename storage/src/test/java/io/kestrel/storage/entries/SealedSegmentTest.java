package io.kestrel.storage.entries;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.kestrel.core.store.EntryBlock;
import io.kestrel.core.store.EntryBlocks;
import io.kestrel.core.store.PackedEntries;
import io.kestrel.core.store.PositionRange;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.merkle.MerkleProof;
import io.kestrel.storage.disk.ByteRangeSource;
import io.kestrel.storage.disk.FileSystemDirectory;
import io.kestrel.storage.disk.Frames;
import io.kestrel.storage.disk.StorageThreads;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SealedSegmentTest {
  private static final SegmentLayout LAYOUT = new SegmentLayout(2, 4);
  private static final PositionRange RANGE = LAYOUT.getSegmentRange(3);

  private final ByteArrayOutputStream output = new ByteArrayOutputStream();
  private final Hash root =
      SealedSegmentWriter.writeSegment(LAYOUT, 3, SealedSegmentTest::createEntries, output);

  @Test
  void returnsTheEntriesAndNodesOfTheLedger() {
    SealedSegmentReader reader = openReader(output.toByteArray());
    reader.verifyBlocks();

    for (long start = RANGE.start(); start < RANGE.end(); start++) {
      PositionRange range = new PositionRange(start, RANGE.end());
      assertThat(reader.readEntries(range, Integer.MAX_VALUE))
          .containsExactlyElementsOf(createEntries(range));
      assertThat(reader.readEntries(range, 1)).hasSize(1);
    }
    MerkleFrontier ledger = new MerkleFrontier();
    createEntries(new PositionRange(0, RANGE.start())).forEach(ledger::append);
    for (byte[] entry : createEntries(RANGE)) {
      ledger.append(
          entry,
          0,
          entry.length,
          (level, index, buffer, offset) -> {
            if (level <= LAYOUT.segmentLevel()) {
              assertThat(reader.getNode(level, index).toBytes())
                  .isEqualTo(Hash.copyFrom(buffer, offset).toBytes());
            }
          });
    }
    assertThat(output.size())
        .isLessThan(createEntries(RANGE).stream().mapToInt(entry -> entry.length).sum());
  }

  @Test
  void rejectsEveryChangedByteAndTruncation() {
    for (int offset = 0; offset < output.size(); offset++) {
      byte[] changed = output.toByteArray();
      changed[offset] ^= 0x10;
      assertRejected(changed);
      assertRejected(Arrays.copyOf(changed, offset));
    }
  }

  @Test
  void returnsNoWrongEntryIfTheChecksumsAreForged() {
    byte[] original = output.toByteArray();
    for (int frameOffset = 0, endOffset; frameOffset < original.length; frameOffset = endOffset) {
      endOffset = frameOffset + Frames.HEADER_BYTES + Frames.getBodyLength(original, frameOffset);
      for (int bitIndex = 8 * (frameOffset + Frames.HEADER_BYTES);
          bitIndex < 8 * endOffset;
          bitIndex++) {
        byte[] forged = original.clone();
        forged[bitIndex / 8] ^= (byte) (1 << (bitIndex % 8));
        Frames.writeChecksum(forged, frameOffset, frameOffset);

        // Zstandard ignores a few bits.
        Throwable failure =
            catchThrowable(
                () ->
                    assertThat(openReader(forged).readEntries(RANGE, Integer.MAX_VALUE))
                        .containsExactlyElementsOf(createEntries(RANGE)));
        if (failure != null) {
          assertThat(failure).isInstanceOf(VerificationException.class);
        }
      }
    }
  }

  @Test
  void rejectsAnIntactSegmentOfOtherEntries() {
    ByteArrayOutputStream other = new ByteArrayOutputStream();
    SealedSegmentWriter.writeSegment(LAYOUT, 3, range -> createEntries(range).reversed(), other);

    assertRejected(other.toByteArray());
  }

  @Test
  void leavesABlockAboveTheDecompressionLimitUncompressed() {
    List<byte[]> entries = Collections.nCopies(4, new byte[EntryBlock.MAX_DECOMPRESSED_BYTES / 4]);
    ByteArrayOutputStream large = new ByteArrayOutputStream();
    Hash largeRoot = SealedSegmentWriter.writeSegment(LAYOUT, 0, _ -> entries, large);

    assertThat(large.size()).isGreaterThan(4 * EntryBlock.MAX_DECOMPRESSED_BYTES);
    assertThat(
            SealedSegmentReader.open(
                    ByteRangeSource.wrap(large.toByteArray()), LAYOUT, 0, largeRoot)
                .readEntries(new PositionRange(4, 8), Integer.MAX_VALUE))
        .containsExactlyElementsOf(entries);
  }

  @Test
  void allocatesNoLongBlockBeforeItsEntriesAreVerified() {
    ByteWriter file = new ByteWriter();
    SegmentIndex index = new SegmentIndex(LAYOUT, RANGE.start());
    MerkleFrontier frontier = new MerkleFrontier();
    for (long start = RANGE.start(); start < RANGE.end(); start += 4) {
      byte[] nodes =
          StoredBlock.computeNodes(
              LAYOUT,
              PackedEntries.copyOf(createEntries(new PositionRange(start, start + 4))),
              frontier);
      EntryBlock forged = EntryBlock.copyOf(start, Collections.nCopies(4, new byte[1 << 19]));
      file.writeRaw(Frames.encode(file.getSize(), new StoredBlock(forged, nodes)).toByteArray());
      index.addBlock(start + 4, file.getSize(), nodes);
    }
    file.writeRaw(Frames.encode(file.getSize(), index).toByteArray());
    file.writeRaw(
        Frames.encode(file.getSize(), new SegmentTrailer(index.getBlocksEndOffset()))
            .toByteArray());
    ByteRangeSource content = ByteRangeSource.wrap(file.toByteArray());
    ByteRangeSource source =
        new ByteRangeSource() {
          @Override
          public long getSize() {
            return content.getSize();
          }

          @Override
          public byte[] read(long offset, int length) {
            assertThat(length).isLessThan(1 << 20);
            return content.read(offset, length);
          }
        };

    assertThatThrownBy(SealedSegmentReader.open(source, LAYOUT, 3, root)::verifyBlocks)
        .isInstanceOf(VerificationException.class);
  }

  @Test
  void rejectsABlockThatDeclaresMoreThanTheDecompressionLimit() {
    byte[] block =
        new ByteWriter()
            .writeByte(2)
            .writeVarLong(0)
            .writeShort(1)
            .writeInt(EntryBlock.MAX_DECOMPRESSED_BYTES + 1)
            .writeBytes(new byte[20])
            .toByteArray();

    assertThatThrownBy(() -> EntryBlock.decode(new ByteReader(block)))
        .isInstanceOf(DecodeException.class);
  }

  @Test
  void storeReadsSealedSegmentsAndProvesEntriesAfterDeletingThoseBelowItsFloor(@TempDir Path path)
      throws IOException {
    MerkleFrontier frontier = new MerkleFrontier();
    for (int segmentIndex = 0; segmentIndex < 4; segmentIndex++) {
      PositionRange range = LAYOUT.getSegmentRange(segmentIndex);
      createEntries(range).forEach(frontier::append);
      try (OutputStream file =
          Files.newOutputStream(
              path.resolve(new SegmentFile(range.start(), range.end(), null).getName()))) {
        SealedSegmentWriter.writeSegment(
            LAYOUT, segmentIndex, SealedSegmentTest::createEntries, file);
      }
    }
    try (SegmentStore store = openStore(path, frontier)) {
      store.setRetentionFloor(RANGE.start());
      assertThat(store.pinRootsBelowRetentionFloor(0, 10)).isEqualTo(RANGE.start());
      assertThat(store.getFirstFilePosition()).isZero();
      store.deleteFilesBelow(Long.MAX_VALUE);
      assertThat(store.getFirstFilePosition()).isEqualTo(RANGE.start());
      assertThat(store.getMissingRanges()).isEmpty();
    }

    try (SegmentStore store = openStore(path, frontier)) {
      assertThat(store.getMissingRanges()).hasSize(3);
      MerkleProof.createRangeProof(store, RANGE.start(), 16, RANGE.end())
          .verifyRange(
              frontier.getTreeHead(), RANGE.start(), store.readEntries(RANGE, Integer.MAX_VALUE));
    }
  }

  @Test
  void backfillStoresBlocksCompressedWhateverTheRequestsAlignment(
      @TempDir Path from, @TempDir Path to) {
    PositionRange range = LAYOUT.getSegmentRange(0);
    List<byte[]> expected = new ArrayList<>(createEntries(range));
    // With an entry below a word, a block is stored plain, as earlier releases stored all.
    for (int index = 0; index < expected.size(); index += 1 << LAYOUT.blockLevel()) {
      expected.set(index, new byte[1]);
    }
    try (SegmentStore source = openStore(from, new MerkleFrontier())) {
      expected.forEach(entry -> source.append(entry, 0, entry.length));
      try (SegmentStore target = openStore(to, source.copyFrontier())) {
        for (PositionRange part : List.of(new PositionRange(0, 3), new PositionRange(3, 16))) {
          byte[] message = source.readCompressedEntries(part, Integer.MAX_VALUE).toBytes();
          target.fillMissingRange(
              part.start(), EntryBlocks.decode(new ByteReader(message), 16), _ -> {});
        }
        assertThat(target.readEntries(range, Integer.MAX_VALUE))
            .containsExactlyElementsOf(expected);
      }
    }
    String name = new SegmentFile(0, 16, null).getName();
    assertThat(to.resolve(name).toFile().length())
        .isBetween(1L, from.resolve(name).toFile().length() / 2);
  }

  @Test
  void rejectsAMessageThatExpandsBeyondItsLimit() {
    EntryBlock block = EntryBlock.copyOf(0, List.of(new byte[1_000_000])).compressEntries();
    byte[] message = new EntryBlocks(Collections.nCopies(5, block)).toBytes();

    assertThatThrownBy(() -> EntryBlocks.decode(new ByteReader(message), 16))
        .hasMessageContaining("decompressedBytes=5000015");
  }

  private static SegmentStore openStore(Path path, MerkleFrontier frontier) {
    SegmentStore store =
        new SegmentStore(
            new FileSystemDirectory(path),
            LAYOUT,
            0,
            new StorageThreads(_ -> Runnable::run, Runnable::run));
    store.reset(frontier);
    return store;
  }

  private void assertRejected(byte[] bytes) {
    assertThatThrownBy(() -> openReader(bytes).verifyBlocks())
        .isInstanceOf(VerificationException.class);
  }

  private SealedSegmentReader openReader(byte[] bytes) {
    return SealedSegmentReader.open(ByteRangeSource.wrap(bytes), LAYOUT, 3, root);
  }

  private static List<byte[]> createEntries(PositionRange range) {
    return LongStream.range(range.start(), range.end())
        .mapToObj(position -> ("entry " + position).repeat(20).getBytes(UTF_8))
        .toList();
  }
}
