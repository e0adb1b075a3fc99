package io.kestrel.core.admission;

import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.transfer.Request;
import java.util.HashMap;
import java.util.Map;

/**
 * A capacity that owners share. An owner may add while it uses less than a fixed fraction of what
 * is free (Choudhury and Hahne, "Dynamic Queue Length Thresholds", 1998). However many owners
 * flood, some capacity therefore stays free for one that uses little.
 */
public final class FairQuota {
  private final int capacity;
  private final int freeDivisor;
  private final Map<Owner, Integer> usageByOwner = new HashMap<>();
  private int totalUsage;

  /** Whom a request is charged to. */
  public sealed interface Owner {}

  public record BankOwner(int bankId) implements Owner {
    public static BankOwner create(Request request) {
      return new BankOwner(request.getHeader().bankId());
    }
  }

  public record PeerOwner(PublicKey identityKey) implements Owner {}

  /** Creates a quota of which one owner alone can use {@code capacity / (freeDivisor + 1)}. */
  public FairQuota(int capacity, int freeDivisor) {
    this.capacity = capacity;
    this.freeDivisor = freeDivisor;
  }

  public int getUsage(Owner owner) {
    return usageByOwner.getOrDefault(owner, 0);
  }

  public int getTotalUsage() {
    return totalUsage;
  }

  public boolean isFull() {
    return totalUsage >= capacity;
  }

  public boolean isExhaustedBy(Owner owner) {
    return getUsage(owner) * freeDivisor >= capacity - totalUsage;
  }

  /** Adds {@code amount}, which is negative for a release, without checking the limit. */
  public void addUsage(Owner owner, int amount) {
    totalUsage += amount;
    usageByOwner.merge(owner, amount, (usage, added) -> usage + added == 0 ? null : usage + added);
  }
}
