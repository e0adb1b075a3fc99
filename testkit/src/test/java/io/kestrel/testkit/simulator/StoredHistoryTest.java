package io.kestrel.testkit.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.stage.StageId;
import io.kestrel.core.sync.history.StoredHistory;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.crypto.PublicKey;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** Drives a {@link StoredHistory} by hand, on the stores of a running voter. */
class StoredHistoryTest extends ArchiveScenarioSteps {
  @Test
  void flushFromBeforeARepairConfirmsNothing() {
    startSmallNetwork(4);
    SimulatedReplica voter = getLeader(FRANKFURT);
    Ledger ledger = voter.getReplica().getLedger();
    long size = ledger.getSize();
    AtomicBoolean isComplete = new AtomicBoolean(true);
    StoredHistory history = createHistory(voter, isComplete::get);
    var _ = history.confirmLocalSize(size);
    history.onTick();

    isComplete.set(false);
    history.onTick();
    isComplete.set(true);
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(history.confirmLocalSize(size))
        .as("confirmation")
        .isInstanceOf(SyncResponse.Unavailable.class);
    history.onTick();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(history.confirmLocalSize(size)).isInstanceOf(SyncResponse.Stored.class);
  }

  @Test
  void flushFromBeforeATemporaryRetentionFloorConfirmsNothing() {
    startSmallNetwork(4, 4);
    growLedger(2 * FINAL_RUN_ENTRY_COUNT);
    SimulatedReplica voter = getLeader(FRANKFURT);
    long size = voter.getReplica().getLedger().getSize();
    StoredHistory history = createHistory(voter, () -> true);
    var _ = history.confirmLocalSize(size);
    history.onTick();
    // Without the other region's confirmation, the floor rises and no file is deleted.
    interceptor.setRule(
        transmission -> {
          if (!(transmission.getMessage() instanceof SyncResponse.Stored)) {
            transmission.deliver();
          }
        });
    setNewArchive(FRANKFURT);
    waitUntilDropped(FRANKFURT, FINAL_RUN_ENTRY_COUNT);
    history.onTick();
    assertThat(history.confirmLocalSize(size)).isInstanceOf(SyncResponse.Stored.class);

    disableArchive(FRANKFURT);

    assertThat(history.confirmLocalSize(size)).isInstanceOf(SyncResponse.Unavailable.class);
    history.onTick();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(history.confirmLocalSize(size)).isInstanceOf(SyncResponse.Stored.class);
  }

  private static StoredHistory createHistory(SimulatedReplica voter, BooleanSupplier isComplete) {
    return new StoredHistory(
        FRANKFURT,
        voter.getStorage(),
        voter.getReplica().getLedger(),
        isComplete,
        new FinishedReadBacks(),
        requireNonNull(voter.findProcess()).getStage(StageId.EXECUTION));
  }

  private static final class FinishedReadBacks implements StoredHistory.ReadBacks {
    @Override
    public boolean isArchiveIntact() {
      return true;
    }

    @Override
    public boolean isRecordedPrefixUnavailable(long ledgerSize) {
      return false;
    }

    @Override
    public boolean isReadBackComplete(PublicKey requester, long ledgerSize) {
      return true;
    }

    @Override
    public boolean awaitsDiskReadBack(PublicKey requester) {
      return false;
    }

    @Override
    public boolean releasesUnlisted(PublicKey requester, long executedHeight) {
      return true;
    }

    @Override
    public List<String> listAwaitedMembers() {
      return List.of();
    }
  }
}
