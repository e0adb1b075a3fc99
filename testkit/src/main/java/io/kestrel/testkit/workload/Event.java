package io.kestrel.testkit.workload;

import org.jspecify.annotations.Nullable;

/**
 * One occurrence of an action.
 *
 * @param actionName the value of the {@code action} key
 * @param endSeconds when a fault is undone; at most the end of the traffic
 */
public record Event(String actionName, Action action, double startSeconds, double endSeconds) {

  /** Returns whether operators add, remove or replace voters of a region. */
  public boolean changesVoters() {
    return action instanceof Action.Join
        || (action instanceof Action.OnReplicas onReplicas
            && (onReplicas.effect() instanceof Action.Leave
                || onReplicas.effect() instanceof Action.Replace));
  }

  /** Returns the region that the event acts on, or null for a partition. */
  public @Nullable String findRegion() {
    return switch (action) {
      case Action.Partition _ -> null;
      case Action.OnReplicas onReplicas -> onReplicas.region();
      case Action.ApproveSpares approval -> approval.region();
      case Action.Join join -> join.region();
      case Action.AddRegion addition -> addition.region();
      case Action.RetireRegion retirement -> retirement.region();
    };
  }
}
