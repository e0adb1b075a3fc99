package io.kestrel.core.pool;

import io.kestrel.core.admission.FairQuota;
import io.kestrel.core.runtime.TokenBucket;
import io.kestrel.core.verification.CheckCost;
import io.kestrel.core.verification.RequestCheck;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Limits the workers' time that forged and recorded requests take. A receiver checks each request
 * before it sends it on, so it charges the bank for a forgery, and its peers charge the receiver.
 */
final class WastedCheckBudgets {
  private static final int WASTED_MICROS_PER_SECOND = 100_000;

  /** Retries are normal and forgeries are not, so a forgery costs this many checks. */
  private static final int FORGERY_WEIGHT = 20;

  private final Scheduler scheduler;

  /** The owners that have recently caused a wasted check. */
  private final Map<FairQuota.Owner, TokenBucket> budgetByOwner = new LinkedHashMap<>();

  WastedCheckBudgets(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  boolean isExhausted(FairQuota.Owner owner) {
    TokenBucket budget = budgetByOwner.get(owner);
    return budget != null && budget.getDelayNanos() > 0;
  }

  void chargeWastedCheck(FairQuota.Owner owner, RequestCheck check) {
    if (!budgetByOwner.containsKey(owner)) {
      budgetByOwner.values().removeIf(TokenBucket::isFull);
    }
    budgetByOwner
        .computeIfAbsent(owner, _ -> new TokenBucket(scheduler, WASTED_MICROS_PER_SECOND))
        .charge(computeChargeMicros(check));
  }

  private static int computeChargeMicros(RequestCheck check) {
    if (check.getVerdict() == RequestCheck.Verdict.FORGED
        || check.getState() == RequestCheck.State.INVALID) {
      return FORGERY_WEIGHT * CheckCost.estimateMicros(check.request);
    }
    return check.getVerdict() == RequestCheck.Verdict.VALID
        ? CheckCost.estimateMicros(check.request)
        : check.submittedKeyCount;
  }
}
