package io.kestrel.ledger;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.command.ArchivedRange;
import io.kestrel.protocol.command.SetArchive;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How one region holds the ledger's history.
 *
 * @param sequence counts the region's settings and records
 * @param heldSize the prefix that f + 1 voters have certified since the location last changed
 * @param droppedSize the prefix that the region's voters may have dropped. It decreases only when
 *     they store everything again.
 * @param archive null if every voter stores everything
 * @param formerArchive has the dropped prefix, while {@code heldSize} is below it
 */
public record RegionHistory(
    SetArchive settings,
    long sequence,
    long heldSize,
    long droppedSize,
    @Nullable Archive archive,
    @Nullable Archive formerArchive)
    implements Encodable {
  public static final RegionHistory INITIAL =
      new RegionHistory(SetArchive.NO_ARCHIVE, 0, 0, 0, null, null);

  static RegionHistory decode(ByteReader reader) {
    return new RegionHistory(
        SetArchive.decodeFields(reader),
        reader.readLong(),
        reader.readLong(),
        reader.readLong(),
        reader.readOptional(Archive::decode),
        reader.readOptional(Archive::decode));
  }

  /** Returns the first position that each voter of the region must store. */
  public long getRetentionFloor() {
    return archive == null ? 0 : droppedSize;
  }

  /** Returns whether the region's current store is certified to have all that it dropped. */
  public boolean holdsDroppedPrefix() {
    return heldSize >= droppedSize;
  }

  /** Returns the archives from which the region reads, in order of preference. */
  public List<Archive> listReadableArchives() {
    // The new location may be a copy of the former one, or another address of it.
    Archive moved =
        archive == null || formerArchive == null
            ? null
            : new Archive(archive.location(), formerArchive.ranges());
    return Stream.of(archive, moved, formerArchive).filter(Objects::nonNull).toList();
  }

  /** Returns whether {@code range} extends the held prefix, or replaces one archived range. */
  public boolean acceptsRange(ArchivedRange range) {
    ArchivedRange replaced = archive == null ? null : archive.findRange(range.start());
    return replaced == null
        ? range.start() == heldSize
        : replaced.start() == range.start()
            && replaced.end() == range.end()
            && !replaced.nameSeed().equals(range.nameSeed());
  }

  /** Another location voids the records. */
  RegionHistory withSettings(SetArchive next) {
    if (Objects.equals(next.location(), settings.location())) {
      return new RegionHistory(next, sequence + 1, heldSize, droppedSize, archive, formerArchive);
    }
    return new RegionHistory(
        next,
        sequence + 1,
        0,
        droppedSize,
        next.location() == null ? null : new Archive(next.location(), List.of()),
        droppedSize > 0 && holdsDroppedPrefix() ? archive : formerArchive);
  }

  RegionHistory withRange(ArchivedRange range) {
    long size = Math.max(heldSize, range.end());
    return new RegionHistory(
        settings,
        sequence + 1,
        size,
        archive == null && size >= droppedSize ? 0 : droppedSize,
        archive == null ? null : archive.withRange(range),
        size >= droppedSize ? null : formerArchive);
  }

  RegionHistory withMinDroppedSize(long size) {
    return archive == null || size <= droppedSize
        ? this
        : new RegionHistory(settings, sequence, heldSize, size, archive, formerArchive);
  }

  @Override
  public void encode(ByteWriter writer) {
    settings.encodeFields(writer);
    writer.writeLong(sequence).writeLong(heldSize).writeLong(droppedSize);
    writer.writeOptional(archive).writeOptional(formerArchive);
  }
}
