package io.kestrel.core.runtime;

import io.kestrel.protocol.runtime.Diagnostics;
import java.util.Locale;

/** The steps of a transfer's path that a replica times with its own clock. */
public enum TimedStep {
  /** From a client's request to its batch's certificate, at the replica that received it. */
  CERTIFICATION,
  /** From sending a bundle to its f + 1 attestations, at its receiver. */
  ATTESTATION,
  /** From a request's arrival to its proposal, at the leader. */
  BATCH_WAIT,
  /** From the arrival of a remote batch to the urgent proposal that imports it, at the leader. */
  IMPORT_WAIT,
  /** From a proposal's arrival to the prepare vote. */
  VALIDATION,
  /** From writing a vote state until it is durable. */
  LOG_SYNC,
  /** From a proposal to its certificate, at the leader. */
  AGREEMENT,
  /** From the certificate of an own batch with requests to its execution: the wide-area path. */
  GLOBAL_ORDER,
  /** The execution of one cut. */
  EXECUTION;

  private final String label = name().toLowerCase(Locale.ROOT);

  public String getLabel() {
    return label;
  }

  public void recordDuration(Diagnostics diagnostics, long durationNanos) {
    diagnostics.recordDuration(label, durationNanos);
  }
}
