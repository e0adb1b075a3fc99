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
  private static final int MAX_TRANSFER_COUNT = 131_072;

  private static final int MAX_REQUEST_COUNT = 32_768;

  /** Bounds memory. One owner alone can use a quarter. */
  final FairQuota transferQuota = new FairQuota(MAX_TRANSFER_COUNT, 3);

  /** Bounds the signature checks that a batch waits for. One owner alone can use a sixteenth. */
  final FairQuota requestQuota = new FairQuota(MAX_REQUEST_COUNT, 15);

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
    // A group counts as a transfer for each leg, and as a request for each signature. So does
    // each return, whose check reads the disk.
    int transferCount = pending.submittedKeyCount + pending.request.getLegCount();
    int signatureCount = Math.max(pending.request.countSignatures(), pending.returnCount);
    if (pending.owner != null) {
      transferQuota.addUsage(pending.owner, -transferCount);
      requestQuota.addUsage(pending.owner, -signatureCount);
    }
    pending.owner = owner;
    if (owner != null) {
      transferQuota.addUsage(owner, transferCount);
      requestQuota.addUsage(owner, signatureCount);
    }
  }
}
