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
  /**
   * Limits what peers send. They have admitted it, so it must exceed any correct peer's {@link
   * AdmissionWindow}.
   */
  final RequestQuota poolQuota = new RequestQuota(4);

  /** Limits what clients send. It also counts the requests that wait for admission. */
  final RequestQuota clientQuota = new RequestQuota(16);

  private final Map<Request, PendingRequest> requests = new LinkedHashMap<>();

  @Nullable PendingRequest find(Request request) {
    return requests.get(request);
  }

  Collection<PendingRequest> getAll() {
    return requests.values();
  }

  void add(PendingRequest pending, FairQuota.Owner owner) {
    requests.put(pending.request, pending);
    setOwner(pending, owner);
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
      setOwner(pending, null);
    }
    return pending;
  }

  void removeIf(Predicate<PendingRequest> isObsolete) {
    for (Iterator<PendingRequest> iterator = getAll().iterator(); iterator.hasNext(); ) {
      PendingRequest pending = iterator.next();
      if (isObsolete.test(pending)) {
        iterator.remove();
        setOwner(pending, null);
      }
    }
  }

  private void setOwner(PendingRequest pending, FairQuota.@Nullable Owner owner) {
    if (pending.owner != null) {
      poolQuota.removeUsage(pending.owner, pending.usage);
      clientQuota.removeUsage(pending.owner, pending.usage);
    }
    pending.owner = owner;
    if (owner != null) {
      poolQuota.addUsage(owner, pending.usage);
      clientQuota.addUsage(owner, pending.usage);
    }
  }
}
