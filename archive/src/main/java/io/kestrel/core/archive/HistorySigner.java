package io.kestrel.core.archive;

import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.ledger.Archive;
import io.kestrel.ledger.RegionHistory;
import io.kestrel.protocol.command.ArchiveLocation;
import io.kestrel.protocol.command.ArchivedRange;
import io.kestrel.protocol.command.HistoryStatement;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * Signs another voter's {@link HistoryStatement} once it has verified the range. A request is
 * refused while that runs, so that its repetition succeeds. Used on the execution stage.
 */
final class HistorySigner {

  private static final long SUCCESS_LIFETIME_NANOS = TimeUnit.MINUTES.toNanos(10);
  private static final long FAILURE_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final int FREE_READ_BACK_COUNT = 3;

  /** The longest backoff is 11 minutes. */
  private static final int MAX_BACKOFF_EXPONENT = 7;

  /** Each voter can have one new range and one repair read back at a time. */
  private record Slot(PublicKey requester, boolean isRepair) {}

  private record ReadBack(
      ArchiveLocation location, ArchivedRange range, boolean isVerified, long expiryNanos) {}

  private record Backoff(int readBackCount, long endNanos) {}

  private final ArchiveContext context;
  private final BooleanSupplier isReady;
  private final LongPredicate storesPrefix;
  private final Map<Slot, ReadBack> readBacks = new HashMap<>();

  /** The slots' finished read-backs since the region's last record or setting. */
  private final Map<Slot, Backoff> backoffs = new HashMap<>();

  private long backoffSequence;

  /**
   * Creates the signer.
   *
   * @param isReady whether this replica is complete, and its region's store is usable
   * @param storesPrefix whether what it must store is durable up to a size
   */
  HistorySigner(ArchiveContext context, BooleanSupplier isReady, LongPredicate storesPrefix) {
    this.context = context;
    this.isReady = isReady;
    this.storesPrefix = storesPrefix;
  }

  Supplier<SyncResponse> prepareSignature(PublicKey requester, HistoryStatement statement) {
    RegionHistory history = context.getHistory();
    Configuration configuration = context.findConfiguration();
    ArchivedRange range = statement.range();
    if (configuration == null
        || configuration.findVoter(requester) == null
        || statement.sequence() != history.sequence()
        || !new RangePolicy(context).acceptsRange(range)
        || !isReady.getAsBoolean()
        || !(history.archive() == null
            ? storesPrefix.test(range.end())
            : hasReadBack(requester, history.archive(), range))) {
      return SyncResponse.Unavailable::new;
    }
    Supplier<SyncResponse> signature = context.signer().prepareSignature(statement);
    return () ->
        statement
                .root()
                .equals(
                    ArchiveOutcome.runTask(() -> context.loadTreeHead(range.end()).root()).value())
            ? signature.get()
            : new SyncResponse.Unavailable();
  }

  /** It signs no upload of its own, since a store that only it can reach would pass. */
  private boolean hasReadBack(PublicKey requester, Archive archive, ArchivedRange range) {
    if (NameSeeds.isUploadedBy(range, context.signer().identityKey())) {
      return false;
    }
    readBacks.values().removeIf(readBack -> readBack.expiryNanos() < context.getNowNanos());
    ArchivedRange replaced = archive.findRange(range.start());
    Slot slot = new Slot(requester, replaced != null);
    ReadBack last = readBacks.get(slot);
    if (last != null
        && (!last.isVerified()
            || (last.range().equals(range) && last.location().equals(archive.location())))) {
      return last.isVerified();
    }
    if (isBackingOff(slot)) {
      return false;
    }
    readBacks.put(slot, new ReadBack(archive.location(), range, false, Long.MAX_VALUE));
    Consumer<Boolean> onFinished =
        isVerified -> {
          long lifetimeNanos = isVerified ? SUCCESS_LIFETIME_NANOS : FAILURE_LIFETIME_NANOS;
          readBacks.put(
              slot,
              new ReadBack(
                  archive.location(), range, isVerified, context.getNowNanos() + lifetimeNanos));
        };
    RangeVerifier verifier = new RangeVerifier(context, archive.location());
    verifier.verifyRange(
        range,
        outcome -> {
          if (outcome.value() != null || outcome.isDamaged()) {
            extendBackoff(slot);
          }
          if (outcome.value() == null) {
            context
                .environment()
                .diagnostics()
                .recordRejection(
                    "archive_read_back_failed", "uploader=%s: %s", requester, outcome.problem());
            onFinished.accept(false);
          } else if (replaced == null) {
            onFinished.accept(true);
          } else {
            verifier.verifyRange(replaced, previous -> onFinished.accept(previous.isDamaged()));
          }
        });
    return false;
  }

  private boolean isBackingOff(Slot slot) {
    if (backoffSequence != context.getHistory().sequence()) {
      backoffSequence = context.getHistory().sequence();
      backoffs.clear();
    }
    Backoff backoff = backoffs.get(slot);
    return backoff != null
        && backoff.readBackCount() >= FREE_READ_BACK_COUNT
        && context.getNowNanos() < backoff.endNanos();
  }

  /** A liar that records none of its uploads would otherwise have them read without end. */
  private void extendBackoff(Slot slot) {
    int count = backoffs.getOrDefault(slot, new Backoff(0, 0)).readBackCount() + 1;
    int exponent = Math.clamp((long) count - FREE_READ_BACK_COUNT, 0, MAX_BACKOFF_EXPONENT);
    backoffs.put(
        slot, new Backoff(count, context.getNowNanos() + (FAILURE_LIFETIME_NANOS << exponent)));
  }
}
