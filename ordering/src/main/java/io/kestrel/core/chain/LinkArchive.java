package io.kestrel.core.chain;

import io.kestrel.consensus.ChainTip;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.Certificate;
import io.kestrel.protocol.codec.BigEndian;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.membership.Configuration;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A chain's executed links, encoded in one array that is reused. They stay until a snapshot prunes
 * them, and as objects they would fill the old generation; see journal/capacity.md.
 */
final class LinkArchive {
  /** Holds the largest link of a cluster with about a hundred voters. */
  private static final int MIN_FREE_BYTES = 8 << 10;

  private ByteWriter records = new ByteWriter();

  /** The {@code nextConfiguration} of the links, by its epoch. */
  private final NavigableMap<Long, Configuration> configurationsByEpoch = new TreeMap<>();

  /** Link i spans {@code offsets[i]} to {@code offsets[i + 1]}. */
  private int[] offsets = new int[2];

  private int linkCount;

  int getLinkCount() {
    return linkCount;
  }

  /** Appends {@code link}, without its cached payload. */
  void addLink(ChainLink link) {
    reserveCapacity();
    ChainTip tip = link.getTip();
    long nextEpoch = tip.nextConfiguration().epoch();
    configurationsByEpoch.put(nextEpoch, tip.nextConfiguration());
    records.writeLong(link.getLocation().address()).writeInt(link.getLocation().payloadSizeBytes());
    records.writeLong(link.getArrivalNanos()).writeBoolean(link.isRestored());
    records.writeLong(link.getLastLedgerHeight()).writeLong(nextEpoch);
    records.write(tip.header()).write(tip.headerHash()).writeOptional(tip.certificate());
    if (++linkCount == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * linkCount);
    }
    offsets[linkCount] = records.getSize();
  }

  /** Grows by an eighth. The array never shrinks, so doubling would waste up to half of it. */
  private void reserveCapacity() {
    int sizeBytes = records.getSize();
    if (records.getBuffer().length - sizeBytes < MIN_FREE_BYTES) {
      records =
          new ByteWriter(sizeBytes + sizeBytes / 8 + 2 * MIN_FREE_BYTES)
              .writeRaw(records.getBuffer(), 0, sizeBytes);
    }
  }

  ChainLink getLink(int index) {
    ByteReader reader =
        new ByteReader(records.getBuffer(), offsets[index], offsets[index + 1] - offsets[index]);
    LogLocation location = new LogLocation(reader.readLong(), reader.readInt());
    long arrivalNanos = reader.readLong();
    boolean restored = reader.readBoolean();
    long lastLedgerHeight = reader.readLong();
    Configuration next = Objects.requireNonNull(findConfiguration(reader.readLong()));
    ChainTip tip =
        new ChainTip(
            BatchHeader.decode(reader),
            Hash.decode(reader),
            reader.readOptional(Certificate::decode),
            next);
    return new ChainLink(tip, location, arrivalNanos, restored, lastLedgerHeight);
  }

  long getLogAddress(int index) {
    return BigEndian.getLong(records.getBuffer(), offsets[index]);
  }

  @Nullable Configuration findConfiguration(long epoch) {
    return configurationsByEpoch.get(epoch);
  }

  void removeFirstLinks(int removedCount) {
    int removedBytes = offsets[removedCount];
    int keptBytes = records.getSize() - removedBytes;
    records.reset().writeRaw(records.getBuffer(), removedBytes, keptBytes);
    linkCount -= removedCount;
    for (int index = 0; index <= linkCount; index++) {
      offsets[index] = offsets[index + removedCount] - removedBytes;
    }
    long firstEpoch =
        linkCount == 0 ? Long.MAX_VALUE : getLink(0).getTip().nextConfiguration().epoch();
    configurationsByEpoch.headMap(firstEpoch).clear();
  }
}
