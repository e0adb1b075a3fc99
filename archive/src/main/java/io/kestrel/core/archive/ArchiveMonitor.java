package io.kestrel.core.archive;

import io.kestrel.core.runtime.Workers;
import io.kestrel.core.store.ArchiveOwner;
import io.kestrel.core.store.ArchiveStore;
import io.kestrel.ledger.Archive;
import io.kestrel.protocol.command.ArchiveLocation;
import io.kestrel.protocol.command.ArchivedRange;
import io.kestrel.protocol.command.SetArchive;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the region's store responds, is its own, and is write-once. Used on the execution
 * stage.
 */
final class ArchiveMonitor {
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Each check may leave an object in the store. */
  private static final long PROTECTION_LIFETIME_NANOS = TimeUnit.HOURS.toNanos(6);

  private static final long PROTECTION_RETRY_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long FORMER_PROBE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final String NOT_CHECKED = "the store has not responded";

  private record Probe(String ownerProblem, boolean isWriteOnce) {}

  private final ArchiveContext context;
  private SetArchive settings = SetArchive.NO_ARCHIVE;
  private String problem = "";
  private boolean isReachable = true;
  private boolean isProbing;
  private boolean isWriteOnce;
  private long nextProbeNanos;
  private long protectionExpiryNanos;

  /** The former store, or else the current one, if its last probe succeeded. */
  private @Nullable ArchiveLocation respondingLocation;

  /** {@link Long#MAX_VALUE} unless a probe of the former store is running. */
  private long formerProbeDeadlineNanos = Long.MAX_VALUE;

  private long nextFormerProbeNanos = Long.MIN_VALUE;

  ArchiveMonitor(ArchiveContext context) {
    this.context = context;
  }

  /**
   * Returns why nothing may be recorded or dropped; empty if the store is usable or there is none.
   */
  String getProblem() {
    return isProbeOverdue() || !settings.equals(context.getHistory().settings())
        ? NOT_CHECKED
        : problem;
  }

  /** Returns whether a read is worth an attempt. */
  boolean mayServeReads() {
    return (isReachable && !isProbeOverdue()) || context.getHistory().formerArchive() != null;
  }

  /** Returns the former store if it does not respond, since each read of it may hold a thread. */
  @Nullable ArchiveLocation findUnreachableFormerStore() {
    Archive former = context.getHistory().formerArchive();
    return former == null
            || (former.location().equals(respondingLocation)
                && context.getNowNanos() < formerProbeDeadlineNanos)
        ? null
        : former.location();
  }

  /**
   * Returns whether {@code range} is as protected as the settings require. An upload without
   * versions shows that versioning may have been suspended since the last check, so it repeats
   * that.
   */
  boolean checkVersions(ArchivedRange range) {
    ArchiveLocation location = settings.location();
    if (location == null
        || location.findBucket() == null
        || settings.allowsMutableStore()
        || !range.catalogVersion().isEmpty()) {
      return true;
    }
    protectionExpiryNanos =
        Math.min(protectionExpiryNanos, context.getNowNanos() + PROTECTION_RETRY_NANOS);
    return false;
  }

  void onTick() {
    probeFormerStore();
    if (isProbing) {
      return;
    }
    long nowNanos = context.getNowNanos();
    if (!settings.equals(context.getHistory().settings())) {
      settings = context.getHistory().settings();
      problem = settings.location() == null ? "" : NOT_CHECKED;
      nextProbeNanos = nowNanos;
      protectionExpiryNanos = nowNanos;
    }
    ArchiveLocation location = settings.location();
    if (location == null || nowNanos < nextProbeNanos) {
      return;
    }
    isProbing = true;
    nextProbeNanos = nowNanos + PROBE_INTERVAL_NANOS;
    var expected =
        new ArchiveOwner(
            context.signer().ledger().getClusters().get(context.signer().clusterId()).getName(),
            context.signer().signing().networkId());
    boolean hasRecords = context.getHistory().heldSize() > 0;
    boolean checksProtection = !settings.allowsMutableStore() && nowNanos >= protectionExpiryNanos;
    context.submitTask(
        Workers.Pool.ARCHIVE_PROBES,
        () -> {
          ArchiveStore store = context.storage().archives().openStore(location);
          String ownerProblem = describeOwnerProblem(store, expected, hasRecords);
          return new Probe(
              ownerProblem, ownerProblem.isEmpty() && checksProtection && store.isWriteOnce());
        },
        outcome -> {
          Probe probe = outcome.value();
          isProbing = false;
          isReachable = probe != null;
          if (checksProtection && probe != null && probe.ownerProblem().isEmpty()) {
            isWriteOnce = probe.isWriteOnce();
            protectionExpiryNanos =
                nowNanos + (isWriteOnce ? PROTECTION_LIFETIME_NANOS : PROTECTION_RETRY_NANOS);
          }
          setProblem(probe == null ? outcome.problem() : describeProblem(probe));
        });
  }

  private void probeFormerStore() {
    Archive former = context.getHistory().formerArchive();
    long nowNanos = context.getNowNanos();
    if (former == null) {
      respondingLocation = isReachable && !isProbeOverdue() ? settings.location() : null;
    } else if (formerProbeDeadlineNanos == Long.MAX_VALUE && nowNanos >= nextFormerProbeNanos) {
      formerProbeDeadlineNanos = nowNanos + FORMER_PROBE_TIMEOUT_NANOS;
      nextFormerProbeNanos = nowNanos + PROBE_INTERVAL_NANOS;
      context.submitTask(
          Workers.Pool.ARCHIVE_PROBES,
          () ->
              Optional.ofNullable(
                  context.storage().archives().openStore(former.location()).readOwner()),
          outcome -> {
            formerProbeDeadlineNanos = Long.MAX_VALUE;
            respondingLocation = outcome.value() == null ? null : former.location();
          });
    }
  }

  private boolean isProbeOverdue() {
    return isProbing && context.getNowNanos() > nextProbeNanos;
  }

  /** Blocks. Any replica can create a claim, so it takes away no store that has records. */
  private static String describeOwnerProblem(
      ArchiveStore store, ArchiveOwner expected, boolean hasRecords) {
    String owner = store.readOwner();
    if (owner == null) {
      return "the store has no owner; mount it, or run `kestrel archive init`";
    }
    if (expected.needsClaim(owner) && hasRecords) {
      var _ = ArchiveOutcome.runTask(() -> store.claimStore(expected));
      return "";
    }
    String mismatch =
        expected.describeMismatch(expected.needsClaim(owner) ? store.claimStore(expected) : owner);
    return mismatch.isEmpty() ? "" : "the store " + mismatch;
  }

  private String describeProblem(Probe probe) {
    if (!probe.ownerProblem().isEmpty()) {
      return probe.ownerProblem();
    }
    return isWriteOnce || settings.allowsMutableStore()
        ? ""
        : "this replica can replace or delete objects, expected a write-once store";
  }

  private void setProblem(String newProblem) {
    if (!newProblem.isEmpty() && (problem.isEmpty() || problem.equals(NOT_CHECKED))) {
      context.environment().diagnostics().recordEvent("archive_unusable", "%s", newProblem);
    }
    problem = newProblem;
  }
}
