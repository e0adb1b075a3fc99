package io.kestrel.testkit.baseline;

import io.kestrel.core.merge.CutMerge;
import io.kestrel.core.merge.MergeProtocol;
import io.kestrel.support.InputException;
import io.kestrel.testkit.workload.Action;
import io.kestrel.testkit.workload.Event;
import io.kestrel.testkit.workload.Workload;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The merge protocols by name: {@code cuts}, {@code timestamps} and {@code rounds:WINDOW}. */
public final class MergeProtocols {
  public static final String DEFAULT_NAME = "cuts";

  private static final Pattern ROUNDS_NAME = Pattern.compile("rounds:([1-9][0-9]{0,2})");

  private MergeProtocols() {}

  /**
   * Throws {@link InputException} unless {@code name} is a protocol that can run {@code workload}.
   */
  public static void requireSupported(String name, Workload workload) {
    var _ = parseName(name);
    boolean changesRegions =
        workload.events().stream()
            .map(Event::action)
            .anyMatch(
                action ->
                    action instanceof Action.AddRegion || action instanceof Action.RetireRegion);
    boolean hasNonAcceptors =
        workload.topology().acceptors().size() < workload.topology().getRegions().size();
    if ((changesRegions || hasNonAcceptors) && !name.equals(DEFAULT_NAME)) {
      throw new InputException(
          "--merge=%s, expected cuts for a workload that adds or retires a region, or has non-acceptors"
              .formatted(name));
    }
  }

  /** Throws {@link InputException} if no protocol has {@code name}. */
  public static MergeProtocol.Factory parseName(String name) {
    Matcher rounds = ROUNDS_NAME.matcher(name);
    if (rounds.matches()) {
      int windowSize = Integer.parseInt(rounds.group(1));
      return (chains, _, _) -> new RoundMerge(chains, windowSize);
    }
    return switch (name) {
      case DEFAULT_NAME -> CutMerge::new;
      case "timestamps" -> (chains, dispatcher, _) -> new TimestampMerge(chains, dispatcher);
      default ->
          throw new InputException(
              "--merge=%s, expected cuts, timestamps, or rounds:N with a window of 1 to 999 rounds"
                  .formatted(name));
    };
  }
}
