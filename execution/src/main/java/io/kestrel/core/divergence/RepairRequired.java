package io.kestrel.core.divergence;

/**
 * Stops a replica, like any exception on its thread. The host then opens the data directory again,
 * and starts a new replica with {@link #getRepair}.
 */
public final class RepairRequired extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient Repair repair;

  RepairRequired(String message, Repair repair) {
    super(message);
    this.repair = repair;
  }

  public Repair getRepair() {
    return repair;
  }
}
