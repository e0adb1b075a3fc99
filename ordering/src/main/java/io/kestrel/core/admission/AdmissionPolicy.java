package io.kestrel.core.admission;

import io.kestrel.core.chain.ViewHolder;
import io.kestrel.core.stage.Refusal;
import io.kestrel.core.stage.RefusalCode;
import io.kestrel.ledger.Bank;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.runtime.Scheduler;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.RequestHeader;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Decides from the executed ledger whether a request may enter a batch of this cluster. */
public final class AdmissionPolicy {
  /** Bounds how long a client waits before a missing transfer is provably not recorded. */
  public static final long MAX_LIFETIME_MILLIS = TimeUnit.MINUTES.toMillis(5);

  /**
   * Lets a correct leader, which may execute a suspension or a move later, finish what it has
   * proposed.
   */
  private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Scheduler scheduler;

  /** When this replica learned of each current suspension. */
  private final Map<Integer, Long> suspensionNanosByBank = new HashMap<>();

  /** The height of each bank's newest migration that is certified and has not executed. */
  private final Map<Integer, Long> migrationHeightsByBank = new HashMap<>();

  /**
   * The height of each bank's newest void request that is certified and has not been dropped. If it
   * was certified before the move executed here, its keys are among the recent IDs, but get no
   * entry.
   */
  private final Map<Integer, Long> voidHeightsByBank = new HashMap<>();

  private long moveCount;
  private long voidGraceEndNanos = Long.MIN_VALUE;

  private final int clusterId;
  private final ViewHolder views;

  public AdmissionPolicy(int clusterId, ViewHolder views, Scheduler scheduler) {
    this.scheduler = scheduler;
    this.clusterId = clusterId;
    this.views = views;
  }

  /**
   * Returns the key that must have signed, or null if the bank is unknown, has its home elsewhere
   * or has been suspended for a while, or the key is unknown or revoked. Voters execute a
   * revocation at different times, so a request may still be certified shortly after it; execution
   * then fails its transfers.
   */
  public @Nullable PublicKey findSigningKey(RequestHeader request) {
    Bank bank = views.getLedger().findBank(request.bankId());
    if (bank == null
        || bank.homeClusterId() != clusterId
        || request.clusterId() != clusterId
        || request.getHomeGeneration() != bank.homeGeneration()) {
      return null;
    }
    PublicKey key = bank.findKey(request.keyId());
    return key == null || bank.isKeyRevoked(request.keyId()) || hasGraceEnded(bank) ? null : key;
  }

  /**
   * Returns whether a correct leader may leave out the request. A suspension's grace period starts
   * when each replica executes it, so the leader's may have ended before this one's.
   */
  public boolean mayLeaderOmit(RequestHeader request) {
    Bank bank = views.getLedger().findBank(request.bankId());
    return bank == null || bank.suspended() || findSigningKey(request) == null;
  }

  /**
   * Returns whether the version of {@code request} is known to be valid after the own chain's tip.
   * Between a migration's certification and its execution, that holds only for another migration.
   */
  public boolean acceptsFormat(Request request) {
    RequestHeader header = request.getHeader();
    return views.getLedger().acceptsFormat(request)
        && !voidHeightsByBank.containsKey(header.bankId())
        && !(header.isLegacy() && migrationHeightsByBank.containsKey(header.bankId()));
  }

  public void addCertified(long height, Payload payload) {
    for (MarkedRequest marked : payload.requests()) {
      if (marked.request().isMigration()) {
        migrationHeightsByBank.put(marked.request().getHeader().bankId(), height);
      }
      if (views.getLedger().isVoid(marked.request())) {
        voidHeightsByBank.put(marked.request().getHeader().bankId(), height);
      }
    }
  }

  /** Returns whether a bank has moved since the last call. */
  public boolean detectMove() {
    if (moveCount == views.getLedger().getMoveCount()) {
      return false;
    }
    moveCount = views.getLedger().getMoveCount();
    voidGraceEndNanos = scheduler.getMonotonicNanos() + GRACE_NANOS;
    return true;
  }

  /** Returns whether execution will drop a request that a correct leader may still propose. */
  public boolean isRecentlyVoid(Request request) {
    return views.getLedger().isVoid(request) && scheduler.getMonotonicNanos() <= voidGraceEndNanos;
  }

  public Payload removeVoidRequests(Payload payload) {
    return views.getLedger().removeVoidRequests(payload);
  }

  /** The moves in a snapshot are not recent, so they start no period of unchecked requests. */
  public void recordRestore() {
    moveCount = views.getLedger().getMoveCount();
    removeExecuted(Long.MAX_VALUE);
  }

  public void removeExecuted(long executedHeight) {
    migrationHeightsByBank.values().removeIf(height -> height <= executedHeight);
    voidHeightsByBank.values().removeIf(height -> height <= executedHeight);
  }

  /** Returns why the version of a client's request is refused, or null. */
  public @Nullable Refusal findFormatRefusal(Request request) {
    int bankId = request.getHeader().bankId();
    if (views.getLedger().acceptsFormat(request)) {
      return acceptsFormat(request)
          ? null
          : Refusal.create(
              RefusalCode.NOT_READY, "bankId=%d is migrating or moving; retry later", bankId);
    }
    return request.getHeader().isLegacy()
        ? Refusal.create(
            RefusalCode.OUTDATED_REQUEST,
            "request version=1, expected version=2, since bankId=%d has migrated; upgrade this"
                + " program to 0.4.0 or later",
            bankId)
        : Refusal.create(
            RefusalCode.NOT_MIGRATED,
            "request version=2 needs rules version 4, the migration of bankId=%d and its current"
                + " generations; run 'kestrel bank migrate'",
            bankId);
  }

  /** Notes the suspensions that have begun or ended. Called after commands have executed. */
  public void updateSuspensions() {
    for (Bank bank : views.getLedger().listBanks()) {
      if (bank.suspended()) {
        suspensionNanosByBank.putIfAbsent(bank.bankId(), scheduler.getMonotonicNanos());
      } else {
        suspensionNanosByBank.remove(bank.bankId());
      }
    }
  }

  private boolean hasGraceEnded(Bank bank) {
    if (!bank.suspended()) {
      return false;
    }
    long nowNanos = scheduler.getMonotonicNanos();
    return nowNanos - suspensionNanosByBank.computeIfAbsent(bank.bankId(), _ -> nowNanos)
        > GRACE_NANOS;
  }

  /** Returns why a client's request is refused at {@code chainTimeMillis}, or null. */
  public @Nullable Refusal findRefusal(RequestHeader request, long chainTimeMillis) {
    int bankId = request.bankId();
    Bank bank = views.getLedger().findBank(bankId);
    if (bank == null) {
      return Refusal.create(RefusalCode.UNKNOWN_BANK, "bankId=%d is not admitted", bankId);
    }
    if (bank.homeClusterId() != clusterId || request.clusterId() != clusterId) {
      return Refusal.create(
          RefusalCode.WRONG_REGION,
          "bankId=%d has homeClusterId=%d, but a request for clusterId=%d reached clusterId=%d;"
              + " submit to the home cluster",
          bankId,
          bank.homeClusterId(),
          request.clusterId(),
          clusterId);
    }
    if (request.getHomeGeneration() != bank.homeGeneration() && !request.isLegacy()) {
      return Refusal.create(
          RefusalCode.NOT_READY,
          "homeGeneration=%d, expected %d for bankId=%d at this replica",
          request.getHomeGeneration(),
          bank.homeGeneration(),
          bankId);
    }
    if (bank.findKey(request.keyId()) == null) {
      return Refusal.create(
          RefusalCode.UNKNOWN_KEY, "bankId=%d has no keyId=%d", bankId, request.keyId());
    }
    if (bank.isKeyRevoked(request.keyId())) {
      return Refusal.create(
          RefusalCode.KEY_REVOKED,
          "keyId=%d of bankId=%d is revoked; sign with another key",
          request.keyId(),
          bankId);
    }
    if (bank.suspended()) {
      return Refusal.create(RefusalCode.BANK_SUSPENDED, "%s", bank.describeSuspension());
    }
    if (!isLive(request, chainTimeMillis)) {
      return Refusal.create(
          request.expiryMillis() < chainTimeMillis
              ? RefusalCode.EXPIRED
              : RefusalCode.EXPIRY_TOO_DISTANT,
          "expiryMillis=%d, expected %d to %d by the chain's time",
          request.expiryMillis(),
          chainTimeMillis,
          chainTimeMillis + MAX_LIFETIME_MILLIS);
    }
    return null;
  }

  private static boolean isLive(RequestHeader request, long chainTimeMillis) {
    long lifetimeMillis = request.expiryMillis() - chainTimeMillis;
    return lifetimeMillis >= 0 && lifetimeMillis <= MAX_LIFETIME_MILLIS;
  }
}
