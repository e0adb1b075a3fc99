package io.kestrel.core.membership;

import io.kestrel.protocol.command.RotationPolicy;
import io.kestrel.protocol.membership.Configuration;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What a replica reports about the changes of its cluster's members. No decision rests on it.
 *
 * @param spareCount the spares that are neither expired nor revoked
 * @param warmSpareCount those that respond, and have reported the whole history
 * @param nextSpares the first of them, in the order of use
 * @param changes the changes of voters that are due or requested
 * @param departures the most recent former voters, and then the most recent former spares
 */
public record RotationStatus(
    @Nullable RotationPolicy policy,
    boolean paused,
    int spareCount,
    int warmSpareCount,
    List<SpareRow> nextSpares,
    List<ChangeRow> changes,
    List<DepartureRow> departures) {
  public static final RotationStatus NONE =
      new RotationStatus(null, false, 0, 0, List.of(), List.of(), List.of());

  /** Covers every former voter that the ledger still lists. */
  static final int MAX_ROW_COUNT = Configuration.MAX_RETIRING_COUNT;

  /** Returns whether the region has a policy, a spare or a pause. */
  public boolean hasSettings() {
    return policy != null || spareCount > 0 || paused;
  }

  /** Returns the policy and any pause, in words for an operator. */
  public String describePolicy() {
    String text =
        policy == null
            ? "no policy"
            : "at most %d changes an hour, unreachable after %s%s"
                .formatted(
                    policy.maxChangesPerHour(),
                    formatDuration(policy.unreachableMillis()),
                    policy.maxAgeMillis() == RotationPolicy.NO_MAX_AGE
                        ? ""
                        : ", maximum age " + formatDuration(policy.maxAgeMillis()));
    return paused ? "PAUSED; " + text : text;
  }

  private static String formatDuration(long millis) {
    return Duration.ofMillis(millis).toString().substring("PT".length()).toLowerCase(Locale.ROOT);
  }

  /** How soon a spare could vote. */
  public enum SpareState {
    /** It is not admitted yet, and its machine need not run. */
    QUEUED,
    UNREACHABLE,
    SYNCING,
    WARM
  }

  /** What to do with the disk of a former member. */
  public enum DiskState {
    KEEP,
    MAY_BE_WIPED,
    /** The ledger records no release; the machine's own status may show one. */
    UNCONFIRMED
  }

  /** An unused spare. */
  public record SpareRow(String name, SpareState state, long expiryMillis) {}

  /** A change of voters. Either name may be empty; a change of addresses has one name twice. */
  public record ChangeRow(String removed, String added, String reason, String waitsFor) {}

  /** A former member. Only the key identifies it, since its name may be in use again. */
  public record DepartureRow(
      String name, String identityKey, boolean wasVoter, String reason, DiskState disk) {}
}
