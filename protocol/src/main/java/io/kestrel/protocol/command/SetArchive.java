package io.kestrel.protocol.command;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Sets where a region keeps its history.
 *
 * @param location null if every voter stores everything
 * @param retainedEntryCount how many of the newest entries stay on every voter's disk
 * @param allowsMutableStore whether voters accept a store in which they could delete objects
 */
public record SetArchive(
    @Nullable ArchiveLocation location, long retainedEntryCount, boolean allowsMutableStore)
    implements Operation {
  public static final SetArchive NO_ARCHIVE = new SetArchive(null, 0, false);

  public SetArchive {
    Arguments.requireNonNegative("retainedEntryCount", retainedEntryCount);
  }

  public static SetArchive decodeFields(ByteReader reader) {
    return new SetArchive(
        reader.readOptional(ArchiveLocation::decode), reader.readLong(), reader.readBoolean());
  }

  @Override
  public OperationType getType() {
    return OperationType.SET_ARCHIVE;
  }

  @Override
  public boolean isAllowedIn(Scope scope) {
    return scope instanceof Scope.RegionScope;
  }

  @Override
  public void encodeFields(ByteWriter writer) {
    writer.writeOptional(location).writeLong(retainedEntryCount).writeBoolean(allowsMutableStore);
  }
}
