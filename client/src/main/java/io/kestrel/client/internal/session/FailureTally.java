package io.kestrel.client.internal.session;

import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Counts permanent failures of one call. Any f replicas may lie, so it takes f + 1 that agree in
 * every field on which a caller acts.
 */
public final class FailureTally {
  private record Verdict(
      ErrorCode code, int resultCode, int homeClusterId, boolean isBankMigrated) {
    Verdict(Failure failure) {
      this(
          failure.getCode(),
          failure.getResultCode(),
          failure.getHomeClusterId(),
          failure.getBankMigrated());
    }
  }

  private final Map<Verdict, Map<ReplicaLink, String>> messagesByVerdict = new HashMap<>();

  /** Records a voter's failure, and returns whether a correct voter has now reported the same. */
  public boolean addFailure(ClusterSession session, ReplicaLink link, Failure failure) {
    return Failures.isPermanent(failure) && countFailure(session, link, failure);
  }

  /** Does the same for a failure of any kind. */
  public boolean countFailure(ClusterSession session, ReplicaLink link, Failure failure) {
    Map<ReplicaLink, String> messages = getMessages(failure);
    messages.put(link, failure.getMessage());
    messages.keySet().retainAll(session.getLinks());
    return messages.size() >= session.getConfiguration().getWeakQuorumSize();
  }

  /**
   * Returns a counted failure. An operator acts on the text of a command's rejection, so that lists
   * each version if the voters' texts differ.
   */
  Failure mergeMessages(Failure failure) {
    List<String> messages = getMessages(failure).values().stream().distinct().toList();
    return failure.getCode() != ErrorCode.COMMAND_REJECTED || messages.size() < 2
        ? failure
        : failure.toBuilder()
            .setMessage("the voters' explanations differ: " + String.join(" | ", messages))
            .build();
  }

  private Map<ReplicaLink, String> getMessages(Failure failure) {
    return messagesByVerdict.computeIfAbsent(
        new Verdict(failure), verdict -> new LinkedHashMap<>());
  }
}
