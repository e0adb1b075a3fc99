package io.kestrel.client.internal.session;

import com.google.protobuf.ByteString;
import io.kestrel.client.state.TrustedState;
import io.kestrel.protocol.api.CallRange;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.merkle.ParentHashCache;
import io.kestrel.protocol.receipt.Certified;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.receipt.FrameBytes;
import io.kestrel.protocol.receipt.ProvenRange;
import io.kestrel.protocol.receipt.Receipt;
import io.kestrel.protocol.receipt.Statement;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Verifies a cluster's checkpoints, each once however many replies carry it. */
public final class CheckpointVerifier {
  /** A few seconds of checkpoints at the highest rate of cuts. */
  private static final int MAX_CACHED_COUNT = 256;

  // A connection with few transfers would otherwise hold minutes of checkpoints, 800 bytes each.
  private static final int MIN_CACHED_COUNT = 8;
  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(3);

  private record CachedCheckpoint(Certified<Checkpoint> certified, long verifiedNanos) {}

  private final SessionEnvironment environment;
  private final TrustedState trustedState;
  private final Map<Checkpoint, CachedCheckpoint> verified = new LinkedHashMap<>();

  CheckpointVerifier(SessionEnvironment environment, TrustedState trustedState) {
    this.environment = environment;
    this.trustedState = trustedState;
  }

  /**
   * Decodes a range and verifies its inclusion under a verified checkpoint. The ranges of a frame
   * share {@code parents}.
   */
  public static Receipt verifyRange(
      Certified<Checkpoint> checkpoint, CallRange callRange, ParentHashCache parents) {
    ProvenRange range = FrameBytes.decode(callRange.getRange(), ProvenRange::decode);
    range.verify(checkpoint.statement(), parents);
    return new Receipt(checkpoint, range);
  }

  /**
   * Requires that {@code statement} is of the epoch of {@code configuration}. A correct replica can
   * be on either side of a change of epoch, so a mismatch only fails the attempt.
   */
  static void requireEpoch(Statement statement, Configuration configuration) {
    if (statement.epoch() != configuration.epoch()) {
      throw new CallFailedException(
          ErrorCode.BEHIND,
          "reply has epoch=%d, expected the newest verified epoch=%d"
              .formatted(statement.epoch(), configuration.epoch()));
    }
  }

  @Nullable Certified<Checkpoint> findVerified(Checkpoint checkpoint) {
    CachedCheckpoint cached = verified.get(checkpoint);
    return cached == null ? null : cached.certified();
  }

  /**
   * Returns the checkpoint with signatures that this client has verified, which may be other
   * voters' than those in {@code bytes}. A checkpoint that was accepted during its epoch stays
   * acceptable; one that is first seen after its epoch has ended is not.
   */
  Certified<Checkpoint> verify(ByteString bytes, Configuration configuration) {
    Certified<Checkpoint> received = FrameBytes.decode(bytes, Checkpoint::decodeCertified);
    Certified<Checkpoint> known = findVerified(received.statement());
    if (known != null) {
      return known;
    }
    requireEpoch(received.statement(), configuration);
    received.verify(environment.signing(), configuration);
    addToCache(received);
    trustedState.advanceVerifiedHead(received.statement().getTreeHead());
    return received;
  }

  private void addToCache(Certified<Checkpoint> checkpoint) {
    long nowNanos = environment.getNowNanos();
    verified.put(checkpoint.statement(), new CachedCheckpoint(checkpoint, nowNanos));
    Iterator<CachedCheckpoint> oldestFirst = verified.values().iterator();
    while (verified.size() > MIN_CACHED_COUNT
        && (nowNanos - oldestFirst.next().verifiedNanos() > RETENTION_NANOS
            || verified.size() > MAX_CACHED_COUNT)) {
      oldestFirst.remove();
    }
  }
}
