package io.kestrel.core.archive;

import io.kestrel.core.runtime.Topic;
import io.kestrel.core.store.DepartureEvidence;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.core.sync.request.RequestOutcome;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Verifies the prefix that this region has dropped, for each departure that relies on the archive.
 * A voter continues from what f + 1 others have verified, so that replacements do not restart it.
 * Used on the execution stage.
 */
final class DepartureReadBack {
  /** Within this time, a removed voter that runs usually completes its own handover. */
  private static final long MEMBER_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ArchiveContext context;
  private final PrefixReadBack readBack;
  private long nextPollNanos = Long.MIN_VALUE;

  DepartureReadBack(ArchiveContext context, ArchiveReader reader) {
    this.context = context;
    readBack = new PrefixReadBack(context, reader);
  }

  /** {@code isReady} tells that this replica is complete, and its region's store is usable. */
  void onTick(List<Departure> departures, boolean isReady) {
    for (Departure departure : departures) {
      if (departure.verifiedArchiveSize >= context.getHistory().getRetentionFloor()) {
        departure.verifiedArchiveSize = DepartureEvidence.ALL_VERIFIED;
      }
      PublicKey key = departure.findMemberKey();
      if (key == null || departure.isDiskVerified || !context.directory().isResponsive(key)) {
        departure.archiveDueNanos =
            Math.min(
                departure.archiveDueNanos,
                context.getNowNanos() + (key == null ? 0 : MEMBER_DELAY_NANOS));
      }
    }
    List<Departure> due = departures.stream().filter(this::isDue).toList();
    Configuration configuration = context.findConfiguration();
    if (due.isEmpty() || configuration == null) {
      return;
    }
    // Replicas of 0.4.0 do not know the request.
    if (context.signer().ledger().getRulesVersion() >= Rules.V5
        && context.getNowNanos() >= nextPollNanos) {
      nextPollNanos = context.getNowNanos() + POLL_INTERVAL_NANOS;
      // Each voter has its own shared departure, which has no sequence number.
      due.stream()
          .filter(departure -> departure.sequence != Entry.NO_POSITION)
          .forEach(departure -> pollVoters(departure, configuration));
    }
    if (isReady) {
      readBack.verifyRange(
          due.getFirst().verifiedArchiveSize,
          range ->
              departures.stream()
                  .filter(departure -> departure.verifiedArchiveSize >= range.start())
                  .forEach(departure -> advanceVerifiedSize(departure, range.end())));
    }
  }

  /** Returns the dropped entries that this replica has yet to read back for {@code departure}. */
  long countUnverifiedEntries(Departure departure) {
    return isDue(departure)
        ? Math.max(0, context.getHistory().getRetentionFloor() - departure.verifiedArchiveSize)
        : 0;
  }

  private boolean isDue(Departure departure) {
    return departure.awaitsArchive() && context.getNowNanos() >= departure.archiveDueNanos;
  }

  private void pollVoters(Departure departure, Configuration configuration) {
    var request = new SyncRequest.GetReadBackSize(departure.findMemberKey(), departure.sequence);
    List<PublicKey> voters =
        configuration.voters().stream()
            .map(Voter::getIdentityKey)
            .filter(key -> !key.equals(context.signer().identityKey()))
            .toList();
    departure.reportedSizes.keySet().retainAll(voters);
    for (PublicKey voter : voters) {
      context
          .client()
          .sendRequest(
              voter,
              Topic.SYNC,
              request,
              POLL_INTERVAL_NANOS,
              response -> response.requireType(SyncResponse.ReadBackSize.class).size(),
              outcome -> {
                if (outcome instanceof RequestOutcome.Verified<Long> verified) {
                  departure.reportedSizes.put(voter, verified.value());
                  departure.reportedSizes.values().stream()
                      .sorted(Comparator.reverseOrder())
                      .skip(configuration.getWeakQuorumSize() - 1L)
                      .findFirst()
                      .ifPresent(size -> advanceVerifiedSize(departure, size));
                }
              });
    }
  }

  private static void advanceVerifiedSize(Departure departure, long size) {
    departure.verifiedArchiveSize = Math.max(departure.verifiedArchiveSize, size);
  }
}
