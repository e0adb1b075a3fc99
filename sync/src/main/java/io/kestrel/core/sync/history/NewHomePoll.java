package io.kestrel.core.sync.history;

import io.kestrel.core.runtime.Topic;
import io.kestrel.core.stage.IndexCoverage;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.core.sync.request.RequestOutcome;
import io.kestrel.core.sync.request.SyncClient;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a cluster that a command gives new banks lacks IDs, for which those banks would
 * wait. Only f + 1 voters that report a gap show that, so a silent cluster passes. Used on the
 * execution stage.
 */
public final class NewHomePoll {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final int weakQuorumSize;
  private final Consumer<Boolean> onResult;
  private int pendingCount;
  private int gapCount;
  private int completeCount;
  private boolean isFinished;

  private NewHomePoll(Configuration configuration, Consumer<Boolean> onResult) {
    this.weakQuorumSize = configuration.getWeakQuorumSize();
    this.pendingCount = configuration.voters().size();
    this.onResult = onResult;
  }

  /** Calls {@code onResult} once, with true if the voters of {@code configuration} lack IDs. */
  public static void pollVoters(
      Configuration configuration,
      PublicKey identityKey,
      IndexCoverage coverage,
      SyncClient client,
      Consumer<Boolean> onResult) {
    NewHomePoll poll = new NewHomePoll(configuration, onResult);
    for (Voter voter : configuration.voters()) {
      if (voter.getIdentityKey().equals(identityKey)) {
        poll.recordAnswer(createAnswer(coverage));
      } else {
        client.sendRequest(
            voter.getIdentityKey(),
            Topic.SYNC,
            new SyncRequest.GetIdCoverage(),
            TIMEOUT_NANOS,
            response -> response.requireType(SyncResponse.IdCoverage.class),
            outcome ->
                poll.recordAnswer(
                    outcome instanceof RequestOutcome.Verified<SyncResponse.IdCoverage> verified
                        ? verified.value()
                        : null));
      }
    }
  }

  public static SyncResponse.IdCoverage createAnswer(IndexCoverage coverage) {
    return new SyncResponse.IdCoverage(coverage.getFirstSkippedPosition() == Long.MAX_VALUE);
  }

  private void recordAnswer(SyncResponse.@Nullable IdCoverage answer) {
    pendingCount--;
    if (answer != null && answer.isComplete()) {
      completeCount++;
    } else if (answer != null) {
      gapCount++;
    }
    if (!isFinished && (completeCount >= weakQuorumSize || pendingCount == 0)) {
      isFinished = true;
      onResult.accept(completeCount < weakQuorumSize && gapCount >= weakQuorumSize);
    }
  }
}
