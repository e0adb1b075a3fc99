package io.kestrel.testkit.simulator;

import io.kestrel.core.runtime.AddressProber;
import io.kestrel.protocol.membership.Member;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Reaches a member if it runs, listens on both the advertised addresses, and no link is cut. */
record SimulatedAddressProber(Simulation simulation, Host host, SimulatedProcess process)
    implements AddressProber {
  private static final long PROBE_DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  @Override
  public void probeAddresses(Member member, Runnable onReached, Consumer<String> onFailed) {
    boolean isReached =
        simulation.getReplicas().stream()
            .anyMatch(replica -> replica.getMember().equals(member) && isReachable(replica));
    process.schedule(
        PROBE_DURATION_NANOS, isReached ? onReached : () -> onFailed.accept("connection refused"));
  }

  private boolean isReachable(SimulatedReplica replica) {
    LinkModel links = simulation.getLinks();
    return replica.isRunning()
        && replica.isApiReachable()
        && !links.isCut(host, replica.getHost())
        && !links.isCut(replica.getHost(), host);
  }
}
