package io.kestrel.testkit.agent;

import io.kestrel.testkit.emulation.LinkConditions;
import io.kestrel.testkit.fixture.StateCorruption;
import io.kestrel.testkit.workload.Action.Behavior;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One line from the runner to a replica process, which answers with an {@link Observation}.
 *
 * @param impairments null if they are unchanged
 * @param corruption applied once; null for none
 */
public record AgentInstruction(
    @Nullable Impairments impairments, @Nullable StateCorruption corruption) {

  /** Everything that the runner imposes on a running replica. */
  public record Impairments(
      LinkConditions links, long clockOffsetMillis, long syncDelayNanos, Set<Behavior> behaviors) {}
}
