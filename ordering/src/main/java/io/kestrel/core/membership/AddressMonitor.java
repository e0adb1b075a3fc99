package io.kestrel.core.membership;

import io.kestrel.core.command.ReadinessPool;
import io.kestrel.core.runtime.AddressProber;
import io.kestrel.core.runtime.Environment;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Tracks which future voters this replica reaches at both their addresses. */
final class AddressMonitor {
  private static final long PROBE_INTERVAL_NANOS = ReadinessPool.PROOF_LIFETIME_NANOS / 2;

  private final AddressProber prober;
  private final Scheduler scheduler;
  private final Diagnostics diagnostics;
  private final Map<Member, ProbeState> states = new HashMap<>();

  private static final class ProbeState {
    long nextProbeNanos = Long.MIN_VALUE;
    long reachedUntilNanos = Long.MIN_VALUE;
    @Nullable String lastError;
  }

  AddressMonitor(AddressProber prober, Environment environment) {
    this.prober = prober;
    this.scheduler = environment.scheduler();
    this.diagnostics = environment.diagnostics();
  }

  /**
   * Starts the probes of {@code members} that are due, and returns those that a recent one reached.
   * {@code onReached} asks for another call.
   */
  List<Member> probeMembers(List<Member> members, Runnable onReached) {
    states.keySet().retainAll(members);
    long nowNanos = scheduler.getMonotonicNanos();
    List<Member> reached = new ArrayList<>();
    for (Member member : members) {
      ProbeState state = states.computeIfAbsent(member, _ -> new ProbeState());
      if (nowNanos >= state.nextProbeNanos) {
        startProbe(member, state, onReached);
      }
      if (nowNanos < state.reachedUntilNanos) {
        reached.add(member);
      }
    }
    return reached;
  }

  private void startProbe(Member member, ProbeState state, Runnable onReached) {
    state.nextProbeNanos = Long.MAX_VALUE;
    prober.probeAddresses(
        member,
        () -> {
          recordResult(state, null);
          onReached.run();
        },
        error -> {
          if (!error.equals(state.lastError)) {
            diagnostics.recordEvent("member_unreachable", "member=%s: %s", member.name(), error);
          }
          recordResult(state, error);
        });
  }

  private void recordResult(ProbeState state, @Nullable String error) {
    long nowNanos = scheduler.getMonotonicNanos();
    state.lastError = error;
    state.nextProbeNanos = nowNanos + PROBE_INTERVAL_NANOS;
    state.reachedUntilNanos = nowNanos + (error == null ? ReadinessPool.PROOF_LIFETIME_NANOS : 0);
  }
}
