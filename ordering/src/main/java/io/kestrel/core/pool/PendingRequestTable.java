package io.kestrel.core.pool;

import io.kestrel.core.admission.FairQuota;
import io.kestrel.protocol.transfer.Request;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The pool's requests in arrival order, with the totals that its limits are stated in. */
final class PendingRequestTable {
  /** Limits what followers forward to this replica as their leader. */
  final RequestQuota poolQuota = new RequestQuota(4);

  /** Limits what clients send. */
  final RequestQuota clientQuota = new RequestQuota(16);

  private final Map<Request, PendingRequest> requests = new LinkedHashMap<>();

  @Nullable PendingRequest find(Request request) {
    return requests.get(request);
  }

  Collection<PendingRequest> getAll() {
    return requests.values();
  }

  void add(PendingRequest pending) {
    requests.put(pending.request, pending);
    pending.pooled = true;
  }

  void changeOwner(PendingRequest pending, FairQuota.Owner owner) {
    if (pending.isPooled() && !owner.equals(pending.owner)) {
      setOwner(pending, owner);
    }
  }

  /** Returns the removed entry, or null if there was none. */
  @Nullable PendingRequest remove(Request request) {
    PendingRequest pending = requests.isEmpty() ? null : requests.remove(request);
    if (pending != null) {
      pending.pooled = false;
      setOwner(pending, null);
    }
    return pending;
  }

  void removeIf(Predicate<PendingRequest> isObsolete) {
    for (Iterator<PendingRequest> iterator = getAll().iterator(); iterator.hasNext(); ) {
      PendingRequest pending = iterator.next();
      if (isObsolete.test(pending)) {
        iterator.remove();
        pending.pooled = false;
        setOwner(pending, null);
      }
    }
  }

  private void setOwner(PendingRequest pending, FairQuota.@Nullable Owner owner) {
    if (pending.owner == null && owner == null) {
      return;
    }
    RequestQuota.Usage usage = RequestQuota.Usage.measure(pending.request);
    if (pending.owner != null) {
      poolQuota.removeUsage(pending.owner, usage);
      clientQuota.removeUsage(pending.owner, usage);
    }
    pending.owner = owner;
    if (owner != null) {
      poolQuota.addUsage(owner, usage);
      clientQuota.addUsage(owner, usage);
    }
  }
}
