package io.kestrel.protocol.command;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import java.util.concurrent.TimeUnit;

/**
 * When a region replaces its voters with spares.
 *
 * @param maxChangesPerHour the most replacements that take effect within any hour of chain time
 * @param unreachableMillis how long a quorum must have heard nothing from a voter
 * @param maxAgeMillis how long a member may vote, or {@link #NO_MAX_AGE}
 * @param warmSpareCount how many spares follow the ledger as learners before they are needed
 */
public record RotationPolicy(
    int maxChangesPerHour, long unreachableMillis, long maxAgeMillis, int warmSpareCount)
    implements Encodable {
  public static final long NO_MAX_AGE = 0;
  public static final int MAX_CHANGES_PER_HOUR = 3600;
  public static final int MAX_WARM_SPARE_COUNT = 8;
  public static final int DEFAULT_WARM_SPARE_COUNT = 2;

  /** A shorter silence can be a pause of the garbage collector or a change of leader. */
  public static final long MIN_UNREACHABLE_MILLIS = 3_000;

  private static final long MAX_DURATION_MILLIS = TimeUnit.DAYS.toMillis(3650);

  /** Covers the start of a process on a busy machine. */
  private static final long MIN_SPARE_TIMEOUT_MILLIS = 20_000;

  public RotationPolicy {
    Arguments.requireInRange("maxChangesPerHour", maxChangesPerHour, 1, MAX_CHANGES_PER_HOUR);
    Arguments.requireInRange(
        "unreachableMillis", unreachableMillis, MIN_UNREACHABLE_MILLIS, MAX_DURATION_MILLIS);
    Arguments.requireInRange("maxAgeMillis", maxAgeMillis, 0, MAX_DURATION_MILLIS);
    Arguments.requireInRange("warmSpareCount", warmSpareCount, 1, MAX_WARM_SPARE_COUNT);
  }

  public static RotationPolicy decode(ByteReader reader) {
    return reader.readValidated(
        () ->
            new RotationPolicy(
                reader.readShort(), reader.readLong(), reader.readLong(), reader.readByte()));
  }

  /** Returns how long a spare may make no progress before the voters drop it. */
  public long computeSpareTimeoutMillis() {
    return Math.max(unreachableMillis, MIN_SPARE_TIMEOUT_MILLIS);
  }

  /** Returns the mean time between replacements at the highest rate. */
  public long computeChangeIntervalMillis() {
    return TimeUnit.HOURS.toMillis(1) / maxChangesPerHour;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeShort(maxChangesPerHour).writeLong(unreachableMillis).writeLong(maxAgeMillis);
    writer.writeByte(warmSpareCount);
  }
}
