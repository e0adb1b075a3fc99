package io.kestrel.core.api.admission;

import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.RequestCost;
import org.jspecify.annotations.Nullable;

/** One Submit call, from its arrival at the {@link AdmissionGate} to its end. */
public final class Ticket {
  /** The call. At most one of its methods runs, possibly inside {@link AdmissionGate#offer}. */
  public interface Listener {
    void onAdmitted();

    /** Must close the ticket. */
    void onRefused(Failure failure);
  }

  final Request request;
  final Listener listener;
  final BankFlow bank;
  final int cost;
  final long arrivalNanos;

  /** The own chain's height at the admission. */
  long admittedHeight;

  long certificationNanos;
  DelayWindow.@Nullable Slot certificationSlot;
  DelayWindow.@Nullable Slot executionSlot;

  Ticket(Request request, Listener listener, BankFlow bank, long arrivalNanos) {
    this.request = request;
    this.listener = listener;
    this.bank = bank;
    this.cost = RequestCost.computeCost(request);
    this.arrivalNanos = arrivalNanos;
  }
}
