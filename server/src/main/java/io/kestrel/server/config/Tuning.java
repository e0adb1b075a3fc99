package io.kestrel.server.config;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.kestrel.core.runtime.PinnedConfiguration;
import io.kestrel.core.runtime.ReplicaSettings;
import io.kestrel.core.runtime.ShareMechanism;
import io.kestrel.core.runtime.WideAreaPayloads;
import io.kestrel.server.runtime.StageThreads;
import io.kestrel.support.InputException;
import io.kestrel.support.TomlValue;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@code [tuning]} table of a replica's configuration file. Every key has a default. */
public record Tuning(
    long batchIntervalNanos,
    long heartbeatIntervalNanos,
    long leaderTimeoutNanos,
    long orderingTimeoutNanos,
    long backfillBytesPerSecond,
    WideAreaPayloads wideAreaPayloads,
    int verificationThreadCount,
    int stageThreadCount) {
  private static final int MAX_INTERVAL_MILLIS = 1_000;

  /** A change of leader and one of coordinator must together end within the 10 s of promise P6. */
  public static final int MAX_TIMEOUT_MILLIS = 3_000;

  /** A correct leader needs an interval and an agreement to certify its next batch. */
  private static final int MIN_LEADER_MARGIN_MILLIS = 100;

  /** A correct coordinator needs an interval and three wide-area delays to order a batch. */
  private static final int MIN_ORDERING_MARGIN_MILLIS = 400;

  private static final long MIN_BACKFILL_BYTES_PER_SECOND = 100_000;
  private static final long MAX_BACKFILL_BYTES_PER_SECOND = 100_000_000_000L;
  private static final int MAX_THREAD_COUNT = 256;

  private static final List<String> KEYS =
      List.of(
          "batch_interval_ms",
          "heartbeat_interval_ms",
          "leader_timeout_ms",
          "ordering_timeout_ms",
          "backfill_bytes_per_s",
          "wide_area_payloads",
          "verification_threads",
          "stage_threads");

  public static Tuning parse(TomlValue table) {
    table.requireKeysAmong(KEYS);
    ReplicaSettings defaults = ReplicaSettings.createDefault(0, List.of());
    int coreCount = Runtime.getRuntime().availableProcessors();
    int defaultThreadCount = Math.min(coreCount, MAX_THREAD_COUNT);
    Tuning tuning =
        new Tuning(
            parseNanos(
                table.getChild("batch_interval_ms"),
                MAX_INTERVAL_MILLIS,
                defaults.batchIntervalNanos()),
            parseNanos(
                table.getChild("heartbeat_interval_ms"),
                MAX_INTERVAL_MILLIS,
                defaults.heartbeatIntervalNanos()),
            parseNanos(
                table.getChild("leader_timeout_ms"),
                MAX_TIMEOUT_MILLIS,
                defaults.leaderTimeoutNanos()),
            parseNanos(
                table.getChild("ordering_timeout_ms"),
                MAX_TIMEOUT_MILLIS,
                defaults.orderingTimeoutNanos()),
            table
                .getChild("backfill_bytes_per_s")
                .readOrDefault(
                    defaults.backfillBytesPerSecond(),
                    rate ->
                        rate.getLong(MIN_BACKFILL_BYTES_PER_SECOND, MAX_BACKFILL_BYTES_PER_SECOND)),
            table
                .getChild("wide_area_payloads")
                .readOrDefault(
                    defaults.wideAreaPayloads(), value -> value.getEnum(WideAreaPayloads.class)),
            table.getChild("verification_threads").getInt(1, MAX_THREAD_COUNT, defaultThreadCount),
            table
                .getChild("stage_threads")
                .getInt(
                    1,
                    StageThreads.MAX_THREAD_COUNT,
                    Math.min(coreCount, StageThreads.MAX_THREAD_COUNT)));
    tuning.checkMargin("leader_timeout_ms", tuning.leaderTimeoutNanos, MIN_LEADER_MARGIN_MILLIS);
    tuning.checkMargin(
        "ordering_timeout_ms", tuning.orderingTimeoutNanos, MIN_ORDERING_MARGIN_MILLIS);
    return tuning;
  }

  private static long parseNanos(TomlValue millis, int maxMillis, long defaultNanos) {
    return millis.readOrDefault(
        defaultNanos, value -> MILLISECONDS.toNanos(value.getInt(1, maxMillis)));
  }

  private void checkMargin(String key, long timeoutNanos, int marginMillis) {
    long intervalMillis =
        NANOSECONDS.toMillis(Math.max(batchIntervalNanos, heartbeatIntervalNanos));
    long timeoutMillis = NANOSECONDS.toMillis(timeoutNanos);
    if (timeoutMillis < intervalMillis + marginMillis) {
      throw new InputException(
          ("tuning.%s=%d, expected more than batch_interval_ms and heartbeat_interval_ms (%d) by at"
                  + " least %d")
              .formatted(key, timeoutMillis, intervalMillis, marginMillis));
    }
  }

  ReplicaSettings createSettings(
      int clusterId,
      List<String> seedAddresses,
      List<String> bootstrapAddresses,
      @Nullable PinnedConfiguration pinnedConfiguration) {
    return new ReplicaSettings(
        clusterId,
        seedAddresses,
        bootstrapAddresses,
        pinnedConfiguration,
        batchIntervalNanos,
        heartbeatIntervalNanos,
        leaderTimeoutNanos,
        orderingTimeoutNanos,
        backfillBytesPerSecond,
        ShareMechanism.CREDITS,
        wideAreaPayloads);
  }
}
