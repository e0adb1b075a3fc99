package io.kestrel.core.verification;

import io.kestrel.core.runtime.TokenBucket;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Limits the wasted checks that each peer causes, by relaying requests that are forged or already
 * recorded. {@link FairQuota} bounds how many of those wait at once; this bounds the workers' time
 * that they take.
 */
public final class RelayBudgets {
  public static final int WASTED_CHECK_MICROS_PER_SECOND = 100_000;

  /** Retries are normal and forgeries are not, so a forgery costs this many checks. */
  private static final int FORGERY_WEIGHT = 20;

  private final Scheduler scheduler;

  /** The relays that have recently caused a wasted check. */
  private final Map<Relay, TokenBucket> budgetByRelay = new LinkedHashMap<>();

  /**
   * A peer's checked or its unchecked bundles. A lying bank can make a correct peer exhaust the
   * budget of the latter, so the two are separate.
   */
  public record Relay(PublicKey peer, boolean checked) {}

  public RelayBudgets(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public static int computeChargeMicros(RequestCheck check) {
    int weight = check.state == RequestCheck.State.INVALID ? FORGERY_WEIGHT : 1;
    return weight * CheckCost.estimateMicros(check.request);
  }

  public boolean isExhausted(Relay relay) {
    TokenBucket budget = budgetByRelay.get(relay);
    return budget != null && budget.getDelayNanos() > 0;
  }

  public void chargeWastedCheck(Relay relay, RequestCheck check) {
    if (!budgetByRelay.containsKey(relay)) {
      budgetByRelay.values().removeIf(TokenBucket::isFull);
    }
    budgetByRelay
        .computeIfAbsent(relay, _ -> new TokenBucket(scheduler, WASTED_CHECK_MICROS_PER_SECOND))
        .charge(computeChargeMicros(check));
  }
}
