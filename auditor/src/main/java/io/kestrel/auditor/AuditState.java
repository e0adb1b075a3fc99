package io.kestrel.auditor;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.command.IdRun;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.entry.EntryKind;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.storage.entries.SegmentLayout;
import java.security.SecureRandom;
import java.util.List;
import java.util.stream.LongStream;

/**
 * What an audit that passed leaves for the next one.
 *
 * @param segmentRoots the Merkle root of each whole segment
 * @param replayerState empty if nothing is audited yet
 * @param entryCounts by the ordinal of the kind
 * @param storedRuns the ID runs that have files
 * @param builtRuns also those that were merged
 * @param provedConfigurations where the verified configuration proofs end
 * @param keyFindings those that a verification of a backup has passed; encoded only if there are
 *     any
 */
record AuditState(
    Hash networkId,
    long timeMillis,
    TreeHead head,
    List<Hash> segmentRoots,
    byte[] replayerState,
    long[] entryCounts,
    long requestCount,
    long digestSeed,
    List<IdRun> storedRuns,
    List<IdRun> builtRuns,
    List<Configuration> provedConfigurations,
    List<Finding> keyFindings)
    implements Encodable {
  private static final int VERSION = 1;

  static AuditState createInitial(Hash networkId) {
    return new AuditState(
        networkId,
        0,
        new MerkleFrontier().getTreeHead(),
        List.of(),
        new byte[0],
        new long[EntryKind.values().length],
        0,
        new SecureRandom().nextLong(),
        List.of(),
        List.of(),
        List.of(),
        List.of());
  }

  static AuditState decode(ByteReader reader) {
    reader.expectVersion("audit state", VERSION);
    int maxCount = reader.getRemaining();
    return new AuditState(
        Hash.decode(reader),
        reader.readLong(),
        new TreeHead(reader.readLong(), Hash.decode(reader)),
        reader.readList(maxCount, Hash::decode),
        reader.readBytes(maxCount),
        LongStream.generate(reader::readLong).limit(EntryKind.values().length).toArray(),
        reader.readLong(),
        reader.readLong(),
        reader.readList(maxCount, IdRun::decode),
        reader.readList(maxCount, IdRun::decode),
        reader.readList(maxCount, Configuration::decode),
        reader.getRemaining() == 0
            ? List.of()
            : reader.readList(
                maxCount, source -> new Finding(source.readLong(), source.readString(maxCount))));
  }

  /** Returns the position from which no stored run has the keys. */
  long getIndexedSize() {
    return storedRuns.isEmpty() ? 0 : storedRuns.getLast().end();
  }

  /**
   * Returns where the next audit starts to read. It needs the keys that no run has, and at least
   * one entry to compare with the audited ones.
   */
  long getResumePosition() {
    long lastPosition = Math.max(0, head.size() - 1);
    return Math.min(getIndexedSize(), SegmentLayout.DEFAULT.getSegmentStart(lastPosition));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer
        .writeByte(VERSION)
        .write(networkId)
        .writeLong(timeMillis)
        .writeLong(head.size())
        .write(head.root());
    writer.writeList(segmentRoots).writeBytes(replayerState);
    LongStream.of(entryCounts).forEach(writer::writeLong);
    writer
        .writeLong(requestCount)
        .writeLong(digestSeed)
        .writeList(storedRuns)
        .writeList(builtRuns)
        .writeList(provedConfigurations);
    if (!keyFindings.isEmpty()) {
      writer.writeInt(keyFindings.size());
      keyFindings.forEach(
          finding -> writer.writeLong(finding.position()).writeString(finding.reason()));
    }
  }
}
