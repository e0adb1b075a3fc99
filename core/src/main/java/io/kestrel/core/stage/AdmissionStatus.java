package io.kestrel.core.stage;

import java.util.List;

/**
 * How close one replica's admission is to its limit. Rates are those of its own clients.
 *
 * @param settledPerSecond the transfers that it admitted and that executed, in the last second
 * @param utilization the used fraction of the fuller window; 1 if requests wait
 * @param limitedBy the fuller window: {@code certification} or {@code execution}
 * @param throttledBankCount how many banks have used up a share that is in force
 * @param throttledBankIds those of them with the most open work, up to {@link #MAX_BANK_ID_COUNT}
 */
public record AdmissionStatus(
    long settledPerSecond,
    double utilization,
    String limitedBy,
    int queuedRequestCount,
    int throttledBankCount,
    List<Integer> throttledBankIds) {
  public static final int MAX_BANK_ID_COUNT = 5;
  public static final AdmissionStatus IDLE =
      new AdmissionStatus(0, 0, "certification", 0, 0, List.of());
}
