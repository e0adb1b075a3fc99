package io.kestrel.core.api.submission;

import io.kestrel.core.api.call.CallException;
import io.kestrel.core.api.call.ExecutedState;
import io.kestrel.core.api.read.ProgressReads;
import io.kestrel.ledger.Bank;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.concurrent.TimeUnit;

/**
 * Takes no request of a moved bank until the lease of its retired home has ended. That home may be
 * cut off, and still confirm reads that would lack the transfer ({@link ProgressReads}).
 */
final class MovedBankDelay {
  /** The margin covers clocks of different rates. */
  private static final long DELAY_NANOS = ProgressReads.LEASE_NANOS * 11 / 10;

  private final ExecutedState state;
  private final Ledger ledger;
  private final Scheduler scheduler;

  // How many retired clusters have this one as their successor, and when this process learned that.
  private long predecessorCount;
  private long changeNanos;
  private int checkedNetworkEpoch;

  MovedBankDelay(ExecutedState state, Ledger ledger, Scheduler scheduler) {
    this.state = state;
    this.ledger = ledger;
    this.scheduler = scheduler;
  }

  void detectRetirement() {
    if (checkedNetworkEpoch == ledger.getTopology().networkEpoch()) {
      return;
    }
    checkedNetworkEpoch = ledger.getTopology().networkEpoch();
    long count =
        ledger.getClusters().stream()
            .filter(cluster -> cluster.getSuccessorId() == state.getClusterId())
            .filter(cluster -> !ledger.getTopology().clusterIds().contains(cluster.getClusterId()))
            .count();
    if (count != predecessorCount) {
      predecessorCount = count;
      changeNanos = scheduler.getMonotonicNanos();
    }
  }

  void requireElapsed(Bank bank) {
    if (bank.movedPosition() == Entry.NO_POSITION) {
      return;
    }
    detectRetirement();
    long remainingNanos = changeNanos + DELAY_NANOS - scheduler.getMonotonicNanos();
    if (remainingNanos > 0) {
      throw new CallException(
          ErrorCode.CATCHING_UP,
          "the retired home of bankId=%d may confirm reads for remainingMillis=%d; send the request again"
              .formatted(bank.bankId(), TimeUnit.NANOSECONDS.toMillis(remainingNanos)));
    }
  }
}
