package io.kestrel.core.archive;

import io.kestrel.core.runtime.Topic;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.core.sync.request.RequestOutcome;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Copies a part of derived data that no certified hash covers. It asks one voter for the part and
 * the others for its hash, and accepts it if f + 1 agree. Used on the execution stage.
 */
final class PartVote {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final ArchiveContext context;
  private final Configuration configuration;
  private final Consumer<byte @Nullable []> onFinished;
  private final List<ByteBuffer> hashes = new ArrayList<>();
  private byte[] part = new byte[0];
  private @Nullable ByteBuffer partHash;
  private int pendingCount;
  private boolean isFinished;

  PartVote(
      ArchiveContext context, Configuration configuration, Consumer<byte @Nullable []> onFinished) {
    this.context = context;
    this.configuration = configuration;
    this.onFinished = onFinished;
  }

  static SyncResponse createResponse(byte @Nullable [] part, boolean isHashOnly) {
    return part == null
        ? new SyncResponse.Unavailable()
        : new SyncResponse.Chunk(isHashOnly ? computeHash(part) : part);
  }

  /** {@code sourceIndex} selects the source; {@code requests} is told whether a hash suffices. */
  void sendRequests(int sourceIndex, Function<Boolean, SyncRequest> requests) {
    List<PublicKey> voters =
        configuration.voters().reversed().stream()
            .map(Voter::getIdentityKey)
            .filter(key -> !key.equals(context.signer().identityKey()))
            .toList();
    pendingCount = voters.size();
    for (PublicKey voter : voters) {
      boolean isSource = voter.equals(voters.get(sourceIndex % voters.size()));
      context
          .client()
          .sendRequest(
              voter,
              Topic.BULK_SYNC,
              requests.apply(!isSource),
              TIMEOUT_NANOS,
              response -> response.requireType(SyncResponse.Chunk.class).bytes(),
              outcome -> recordOutcome(isSource, outcome));
    }
  }

  private void recordOutcome(boolean isSource, RequestOutcome<byte[]> outcome) {
    pendingCount--;
    if (outcome instanceof RequestOutcome.Verified<byte[]> verified) {
      hashes.add(ByteBuffer.wrap(isSource ? computeHash(verified.value()) : verified.value()));
      if (isSource) {
        part = verified.value();
        partHash = hashes.getLast();
      }
    }
    boolean isAgreed = Collections.frequency(hashes, partHash) >= configuration.getWeakQuorumSize();
    if (!isFinished && (isAgreed || pendingCount == 0)) {
      isFinished = true;
      onFinished.accept(isAgreed ? part : null);
    }
  }

  private static byte[] computeHash(byte[] bytes) {
    return Hash.compute(Domain.BALANCE_INDEX_PART, bytes).toBytes();
  }
}
