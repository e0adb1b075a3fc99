package io.kestrel.testkit.simulator;

import io.kestrel.core.runtime.Topic;
import io.kestrel.core.sync.message.SyncFrame;
import io.kestrel.core.sync.message.SyncMessage;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Delays or drops the entries and proofs of backfills. Snapshots and live batches are unaffected.
 */
public final class BackfillFaults {
  /** {@code delay} is null if the responses are dropped. */
  private record Fault(Predicate<Host> isSender, @Nullable Duration delay) {}

  private final List<Fault> faults = new ArrayList<>();

  private LongSupplier firstServedPosition = () -> 0;

  /** Drops each request for entries or a whole ID run that ends at or below {@code position}. */
  public Cancellable withholdEntriesBelow(LongSupplier position) {
    firstServedPosition = position;
    return () -> firstServedPosition = () -> 0;
  }

  public Cancellable delayResponses(Predicate<Host> isSender, Duration delay) {
    return addFault(new Fault(isSender, delay));
  }

  public Cancellable dropResponses(Predicate<Host> isSender) {
    return addFault(new Fault(isSender, null));
  }

  /** Runs {@code delivery} of a message that has arrived now, later or never. */
  void deliverMessage(
      Host sender, Topic topic, byte[] message, Scheduler receiver, Runnable delivery) {
    if (topic == Topic.BULK_SYNC && isWithheld(message)) {
      return;
    }
    Fault fault = topic == Topic.BULK_SYNC ? findFault(sender) : null;
    if (fault == null || !isBackfillResponse(SyncFrame.fromBytes(message).message())) {
      delivery.run();
    } else if (fault.delay() != null) {
      receiver.schedule(fault.delay().toNanos(), delivery);
    }
  }

  private boolean isWithheld(byte[] message) {
    long position = firstServedPosition.getAsLong();
    return position > 0
        && switch (SyncFrame.fromBytes(message).message()) {
          case SyncRequest.GetEntries request -> request.range().end() <= position;
          case SyncRequest.GetRunPartition request -> request.run().end() <= position;
          default -> false;
        };
  }

  private Cancellable addFault(Fault fault) {
    faults.add(fault);
    return () -> faults.remove(fault);
  }

  private @Nullable Fault findFault(Host sender) {
    return faults.stream().filter(fault -> fault.isSender().test(sender)).findFirst().orElse(null);
  }

  private static boolean isBackfillResponse(SyncMessage message) {
    return message instanceof SyncResponse.Entries || message instanceof SyncResponse.Proofs;
  }
}
