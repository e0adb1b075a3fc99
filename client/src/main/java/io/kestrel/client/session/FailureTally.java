package io.kestrel.client.session;

import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Counts permanent failures of one call. Any f replicas may lie, so it takes f + 1 that agree. */
public final class FailureTally {
  private final Map<ErrorCode, Set<ReplicaLink>> linksByCode = new EnumMap<>(ErrorCode.class);

  /** Records a voter's failure, and returns whether a correct voter has now reported its code. */
  public boolean addFailure(ClusterSession session, ReplicaLink link, Failure failure) {
    return Failures.isPermanent(failure) && countFailure(session, link, failure);
  }

  /** Does the same for a failure of any kind. */
  public boolean countFailure(ClusterSession session, ReplicaLink link, Failure failure) {
    Set<ReplicaLink> links =
        linksByCode.computeIfAbsent(failure.getCode(), code -> new HashSet<>());
    links.add(link);
    links.retainAll(session.getLinks());
    return links.size() >= session.getConfiguration().getWeakQuorumSize();
  }
}
