package io.kestrel.client.internal.session;

import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.Collection;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One sending of a call to one replica. Several may be open, and the first valid answer wins. */
public abstract class Attempt implements CallListener {
  /** How much later than the winner a correct replica may answer, as after a stall. */
  private static final long GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final Scheduler scheduler;
  private final ReplicaLink link;
  private final long startNanos;
  private long callId;
  private long durationNanos = -1;

  protected Attempt(Scheduler scheduler, ReplicaLink link) {
    this.scheduler = scheduler;
    this.link = link;
    this.startNanos = scheduler.getMonotonicNanos();
  }

  public final ReplicaLink getLink() {
    return link;
  }

  public final void start(@Nullable Principal principal, ClientFrame.Builder frame) {
    callId = link.startCall(principal, frame, this);
  }

  public final boolean isOpen() {
    return durationNanos < 0;
  }

  /** Ends the attempt, so that the link drops further answers to it. */
  public final void close() {
    if (isOpen()) {
      durationNanos = scheduler.getMonotonicNanos() - startNanos;
      link.cancelCall(callId);
    }
  }

  /** Ends the attempt, and counts its duration as the replica's receipt latency. */
  public final void closeWithReceipt() {
    if (isOpen()) {
      close();
      link.getHealth().recordLatency(durationNanos);
    }
  }

  /**
   * Ends the other attempts of a call that this one has answered. Only those that started earlier
   * can show a fault.
   *
   * @param attempts in the order of their start
   */
  protected final void closeOthers(Collection<? extends Attempt> attempts) {
    boolean isEarlier = true;
    for (Attempt attempt : attempts) {
      isEarlier &= !equals(attempt);
      if (isEarlier) {
        attempt.closeOvertaken();
      } else {
        attempt.close();
      }
    }
  }

  /**
   * Penalizes the replica if it held the call and then failed it, or stays silent a little longer.
   */
  private void closeOvertaken() {
    long graceNanos = GRACE_NANOS + link.getExtraDelayNanos();
    if (isOpen()) {
      scheduler.schedule(
          graceNanos,
          () -> {
            if (isOpen()) {
              close();
              link.penalize("it did not answer a call that another replica answered");
            }
          });
    } else if (durationNanos > graceNanos) {
      link.penalize("it delayed and then failed a call that another replica answered");
    }
  }
}
