package io.kestrel.testkit.simulator;

/** A broken promise, a missed deadline, or an exception in simulated code. */
public final class SimulationFailure extends AssertionError {
  private static final long serialVersionUID = 1;

  public SimulationFailure(String message) {
    super(message);
  }

  SimulationFailure(String message, Throwable cause) {
    super(message, cause);
  }

  /** Throws unless {@code condition} holds. */
  public static void check(
      boolean condition, String promise, String detailFormat, Object... arguments) {
    if (!condition) {
      throw new SimulationFailure(promise + ": " + detailFormat.formatted(arguments));
    }
  }
}
