package io.kestrel.testkit.runner;

import io.kestrel.testkit.history.AvailabilityInterval;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The times in which regions certainly could not commit. A <em>transition</em> lasts from before a
 * fault is injected or undone until that has taken effect. Guarded by its owner.
 */
final class OutageIntervals {
  /** On other machines a fault takes effect a little earlier or later. */
  private static final long BOUNDARY_MARGIN_MICROS = 250_000;

  private static final long NOT_STARTED = Long.MAX_VALUE;

  private final List<AvailabilityInterval> intervals = new ArrayList<>();
  private final List<Long> transitionStartsMicros = new ArrayList<>();
  private Availability availability;
  private long availabilityStartMicros;

  OutageIntervals(Availability availability) {
    this.availability = availability;
  }

  void beginTransition(long nowMicros) {
    transitionStartsMicros.add(nowMicros);
  }

  /** An outage starts once every fault that it may rest on has taken effect. */
  void endTransition(long startMicros, long nowMicros) {
    transitionStartsMicros.remove(Long.valueOf(startMicros));
    if (transitionStartsMicros.isEmpty() && availabilityStartMicros == NOT_STARTED) {
      availabilityStartMicros = nowMicros;
    }
  }

  /** Notes the availability after the current transitions, of which there must be one. */
  void recordAvailability(Availability current) {
    if (current.equals(availability)) {
      return;
    }
    if (!availability.lostRegions().isEmpty() && availabilityStartMicros != NOT_STARTED) {
      intervals.add(
          new AvailabilityInterval(
              availabilityStartMicros + BOUNDARY_MARGIN_MICROS,
              Collections.min(transitionStartsMicros) - BOUNDARY_MARGIN_MICROS,
              availability.lostRegions(),
              availability.healthyRegions()));
    }
    availability = current;
    availabilityStartMicros = NOT_STARTED;
  }

  List<AvailabilityInterval> listIntervals() {
    return List.copyOf(intervals);
  }
}
