package io.kestrel.client;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.internal.feed.FeedBuffer;
import io.kestrel.client.internal.read.EntryList;
import io.kestrel.client.scripted.ScriptedReplica;
import io.kestrel.protocol.api.CallRange;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.ProvenEntries;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.receipt.FeedScan;
import io.kestrel.protocol.receipt.FrameBytes;
import io.kestrel.protocol.receipt.ProvenRange;
import io.kestrel.protocol.receipt.Receipt;
import io.kestrel.protocol.transfer.Transfer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FeedTest extends ScriptedTestBase {
  private static final int PAYEE_BANK_ID = 2;

  private final BankClient payee = openBank(openConnection(createBuilder()), PAYEE_BANK_ID);

  @ParameterizedTest
  @ValueSource(ints = {0, 1_000})
  void keepsTheEntriesOfACallThatTheApplicationEnded(int pauseMillis) {
    Feed feed = openActiveBank().openFeed(1);
    CompletableFuture<List<TransferReceipt>> cancelled = feed.readNext();
    scheduler.advance(Duration.ofSeconds(2));

    cancelled.cancel(false);
    network.recordTransfer(BANK_ID, createTransfer(2));
    scheduler.advance(Duration.ofMillis(pauseMillis));
    feed.readNext().completeExceptionally(new TimeoutException());
    scheduler.advance(Duration.ofMillis(pauseMillis));
    feed.readAvailable().cancel(false);
    scheduler.advance(Duration.ofMillis(pauseMillis));

    assertThat(await(feed.readNext())).extracting(TransferReceipt::getPosition).containsExactly(1L);
    assertThat(await(feed.readAvailable()).value()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endedReadAcrossGapsLosesNoEntry(boolean isCancelled) {
    Feed feed = payee.openFeed(0);
    network.recordTransfer(BANK_ID, createTransfer(1));

    feed.readAcrossGaps()
        .completeExceptionally(isCancelled ? new CancellationException() : new TimeoutException());
    scheduler.advance(Duration.ofSeconds(2));

    assertThat(await(feed.readAcrossGaps()).value())
        .extracting(TransferReceipt::getPosition)
        .containsExactly(0L);
  }

  @Test
  void pushesCreditAsSoonAsItIsRecorded() {
    Feed feed = payee.openFeed(0);
    scheduler.advance(Duration.ofMillis(300));
    Transfer transfer = createTransfer(5);

    network.recordTransfer(BANK_ID, transfer);

    assertThat(await(feed.readNext(), Duration.ofMillis(1)))
        .extracting(TransferReceipt::getTransfer)
        .containsExactly(transfer);
  }

  @Test
  void resumesAcrossGapLargerThanTheBuffer() {
    int entryCount = FeedBuffer.MAX_ENTRY_COUNT + 500;
    recordTransfers(entryCount);

    assertDelivers(payee.openFeed(100), 100, entryCount, Duration.ofSeconds(1));
  }

  @Test
  void readsDenseBacklogOnce() {
    int entryCount = 2 * FeedBuffer.MAX_ENTRY_COUNT;
    recordTransfers(entryCount);
    List<ClientFrame> calls = recordCalls();

    assertDelivers(payee.openFeed(0), 0, entryCount, Duration.ofSeconds(1));

    assertThat(calls).filteredOn(FeedTest::isBackwardPage).hasSize(1);
    assertThat(calls.stream().mapToInt(call -> call.getScanFeed().getCount()).sum())
        .isLessThanOrEqualTo(entryCount);
  }

  @Test
  void doesNotScanTheWholeLedgerForSparseBacklog() {
    int foreignCount = 2 * FeedBuffer.MAX_ENTRY_COUNT;
    IntStream.range(0, foreignCount).forEach(this::recordForeignTransfer);
    recordTransfers(100);
    List<ClientFrame> calls = recordCalls();

    assertDelivers(payee.openFeed(0), foreignCount, foreignCount + 100, Duration.ofSeconds(1));

    assertThat(calls.stream().mapToInt(call -> call.getScanFeed().getCount()).sum())
        .isLessThanOrEqualTo(FeedBuffer.MAX_ENTRY_COUNT);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "200, 201", "511, 512", "0, 512"})
  void readsEntriesThatAScanOmits(int firstOmittedIndex, int endOmittedIndex) {
    List<Long> expectedPositions = new ArrayList<>();
    for (int index = 0; index < 2_000; index++) {
      expectedPositions.add(network.recordTransfer(BANK_ID, createTransfer(1)));
      recordForeignTransfer(index);
    }
    AtomicInteger remainingLieCount = new AtomicInteger(1);
    for (ScriptedReplica voter : getHome().getVoters()) {
      voter.filterOutput(
          frame -> {
            if (frame.getEntries().getRangesCount() != FeedScan.MAX_POSITION_COUNT / 2
                || remainingLieCount.getAndDecrement() <= 0) {
              return frame;
            }
            List<CallRange> ranges = new ArrayList<>(frame.getEntries().getRangesList());
            ranges.subList(firstOmittedIndex, endOmittedIndex).clear();
            return frame.toBuilder()
                .setEntries(frame.getEntries().toBuilder().clearRanges().addAllRanges(ranges))
                .build();
          });
    }

    assertDelivers(payee.openFeed(0), expectedPositions, Duration.ofSeconds(1));

    assertThat(remainingLieCount).hasValueLessThan(1);
  }

  @Test
  void readsEntriesThatThePushesSkip() {
    Feed feed = payee.openFeed(0);
    scheduler.advance(Duration.ofMillis(300));
    AtomicInteger pushCount = new AtomicInteger();
    for (ScriptedReplica voter : getHome().getVoters()) {
      voter.filterOutput(
          frame -> frame.hasFeed() && pushCount.incrementAndGet() % 3 != 0 ? null : frame);
    }

    recordTransfers(9);

    assertDelivers(feed, 0, 9, Duration.ofMillis(10));
  }

  @Test
  void pollingConsumerCatchesUpAfterAVoterSkipsEverySecondEntry() {
    Feed feed = payee.openFeed(0);
    scheduler.advance(Duration.ofMillis(300));
    AtomicReference<ScriptedReplica> faultyVoter = new AtomicReference<>();
    AtomicInteger pushCount = new AtomicInteger();
    for (ScriptedReplica voter : getHome().getVoters()) {
      voter.filterOutput(
          frame ->
              frame.hasFeed()
                      && (faultyVoter.compareAndSet(null, voter) || voter.equals(faultyVoter.get()))
                      && pushCount.incrementAndGet() % 2 == 0
                  ? null
                  : frame);
    }
    List<Long> positions = new ArrayList<>();

    for (int pollIndex = 0; pollIndex < 6; pollIndex++) {
      for (int index = 0; index < 50; index++) {
        recordTransfers(1);
        scheduler.advance(Duration.ofMillis(20));
      }
      await(feed.readNext()).forEach(entry -> positions.add(entry.getPosition()));
    }

    assertThat(positions).isEqualTo(LongStream.range(0, 300).boxed().toList());
    recordTransfers(1);
    assertDelivers(feed, 300, 301, Duration.ofMillis(1));
  }

  @Test
  void leavesVoterThatStopsPushing() {
    Feed feed = payee.openFeed(0);
    scheduler.advance(Duration.ofMillis(300));
    AtomicReference<ScriptedReplica> liar = new AtomicReference<>();
    for (ScriptedReplica voter : getHome().getVoters()) {
      voter.filterOutput(
          frame ->
              frame.hasFeed() && (liar.compareAndSet(null, voter) || voter.equals(liar.get()))
                  ? null
                  : frame);
    }

    recordTransfers(1);
    assertDelivers(feed, 0, 1, Duration.ofSeconds(1));
    scheduler.advance(Duration.ofSeconds(3));

    recordTransfers(1);
    assertDelivers(feed, 1, 2, Duration.ofMillis(1));
  }

  @Test
  void probesEveryOtherSecondWhilePushesArrive() {
    Feed feed = payee.openFeed(0);
    scheduler.advance(Duration.ofMillis(300));
    List<ClientFrame> calls = recordCalls();

    for (int position = 0; position < 40; position++) {
      recordTransfers(1);
      assertDelivers(feed, position, position + 1, Duration.ofMillis(1));
      scheduler.advance(Duration.ofMillis(500));
    }

    assertThat(calls).filteredOn(ClientFrame::hasGetLinkedEntries).hasSizeBetween(9, 10);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 400, 800, 1_200, 1_600})
  void leavesVoterThatStopsPushingWithinThreeSecondsOfItsLastPush(int phaseMillis) {
    Feed feed = payee.openFeed(0);
    scheduler.advance(Duration.ofMillis(300 + phaseMillis));
    ScriptedReplica voter = findPushingVoter(feed);

    voter.filterOutput(frame -> frame.hasFeed() ? null : frame);
    recordTransfers(1);
    scheduler.advance(Duration.ofSeconds(3).plus(ROUND_TRIP));

    recordTransfers(1);
    scheduler.advance(ROUND_TRIP);
    assertDelivers(feed, 1, 3, Duration.ofMillis(1));
  }

  @Test
  void leavesDrainingVoterBeforeItStops() {
    Feed feed = payee.openFeed(0);
    scheduler.advance(Duration.ofMillis(300));
    ScriptedReplica voter = findPushingVoter(feed);
    voter.filterOutput(
        frame ->
            frame.hasState()
                ? frame.toBuilder().setState(frame.getState().toBuilder().setDraining(true)).build()
                : frame);
    scheduler.advance(Duration.ofMillis(1_300));

    voter.hang();
    recordTransfers(1);

    assertDelivers(feed, 1, 2, Duration.ofMillis(1));
  }

  /** Records the entry at position 0, and returns the voter that pushes it. */
  private ScriptedReplica findPushingVoter(Feed feed) {
    AtomicReference<ScriptedReplica> pushingVoter = new AtomicReference<>();
    for (ScriptedReplica voter : getHome().getVoters()) {
      voter.filterOutput(
          frame -> {
            if (frame.hasFeed()) {
              pushingVoter.set(voter);
            }
            return frame;
          });
    }
    recordTransfers(1);
    assertDelivers(feed, 0, 1, Duration.ofMillis(1));
    return requireNonNull(pushingVoter.get());
  }

  @Test
  void waitsForVoterThatStillPushesButLeavesItIfItStaysBehind() {
    Feed feed = payee.openFeed(0);
    scheduler.advance(Duration.ofMillis(300));
    AtomicReference<ServerFrame> firstPush = new AtomicReference<>();
    AtomicReference<ScriptedReplica> slowVoter = new AtomicReference<>();
    for (ScriptedReplica voter : getHome().getVoters()) {
      voter.filterOutput(
          frame -> {
            if (!frame.hasFeed()
                || !(slowVoter.compareAndSet(null, voter) || voter.equals(slowVoter.get()))) {
              return frame;
            }
            firstPush.compareAndSet(null, frame);
            return firstPush.get();
          });
    }
    List<ClientFrame> calls = recordCalls();
    recordTransfers(1);
    assertDelivers(feed, 0, 1, Duration.ofMillis(1));
    CompletableFuture<List<TransferReceipt>> next = feed.readNext();
    IntConsumer runTraffic =
        seconds -> {
          for (int index = 0; index < seconds * 10; index++) {
            recordTransfers(1);
            scheduler.advance(Duration.ofMillis(100));
          }
        };

    runTraffic.accept(4);
    assertThat(calls).noneMatch(FeedTest::isBackwardPage).noneMatch(ClientFrame::hasSubscribe);

    runTraffic.accept(6);
    assertThat(await(next, Duration.ZERO).get(0).getPosition()).isEqualTo(1);
    assertThat(events).contains("replica_avoided");
  }

  /** A voter proves each entry in a range with 8,191 earlier ones. */
  @Test
  void boundsTheBytesThatBufferedAndDeliveredEntriesRetain() {
    int firstPosition = ProvenRange.MAX_ENTRY_COUNT - 1;
    int size = firstPosition + 50;
    recordTransfers(size);
    FeedBuffer buffer = new FeedBuffer(new EntryList.Bank(PAYEE_BANK_ID), firstPosition);
    for (long start = 0; start < 50; start++) {
      ProvenEntries page =
          network.proveEntries(
              getHome(),
              size,
              1,
              0,
              LongStream.rangeClosed(start, start + firstPosition).boxed().toList());
      EntryReceipt.listEntries(
              new Receipt(
                  FrameBytes.decode(page.getCheckpoint(), Checkpoint::decodeCertified),
                  FrameBytes.decode(page.getRanges(0).getRange(), ProvenRange::decode)))
          .forEach(buffer::addEntry);
    }

    List<TransferReceipt> entries = buffer.takeEntries();

    assertThat(entries.size()).isBetween(1, 49);
    assertThat(entries).allMatch(entry -> entry.getSharedRange().getRange().entries().size() == 1);
    entries.forEach(entry -> entry.getProof().range().verify(entry.getCheckpoint()));
    assertThat(buffer.findMissingPosition()).isEqualTo(size - 1);
  }

  @Test
  void readsABacklogOfLargeEntriesForward() {
    int entryCount = 1_200;
    recordLargeEntries(entryCount);
    List<ClientFrame> calls = recordCalls();

    assertDelivers(payee.openFeed(0), 0, entryCount, Duration.ofSeconds(1));

    assertThat(calls).filteredOn(FeedTest::isBackwardPage).hasSize(1);
  }

  @Test
  void distinguishesIdleFeedFromUnreachableNetwork() {
    Feed feed = payee.withTimeout(Duration.ofSeconds(5)).openFeed(0);
    assertThat(await(feed.readNext())).isEmpty();

    Stream.of(0, 1)
        .forEach(
            clusterId -> network.getCluster(clusterId).getVoters().forEach(ScriptedReplica::crash));

    assertFails(feed.readNext(), ErrorCode.DEADLINE_EXCEEDED);
  }

  private List<ClientFrame> recordCalls() {
    List<ClientFrame> calls = new ArrayList<>();
    for (ScriptedReplica voter : getHome().getVoters()) {
      voter.overrideCalls(
          call -> {
            calls.add(call);
            return null;
          });
    }
    return calls;
  }

  private static boolean isBackwardPage(ClientFrame call) {
    return call.getGetLinkedEntries().hasNewestPosition();
  }

  /** Records a transfer that is not in the payee's feed. */
  private void recordForeignTransfer(int index) {
    network.recordTransfer(
        BANK_ID, new Transfer(new UUID(0, index), PAYER, PAYER + 1, 1, "EUR", new byte[0]));
  }

  private void recordTransfers(int count) {
    IntStream.range(0, count).forEach(index -> network.recordTransfer(BANK_ID, createTransfer(1)));
  }

  private void assertDelivers(Feed feed, long firstPosition, long endPosition, Duration timeout) {
    assertDelivers(feed, LongStream.range(firstPosition, endPosition).boxed().toList(), timeout);
  }

  private void assertDelivers(Feed feed, List<Long> expectedPositions, Duration timeout) {
    List<Long> positions = new ArrayList<>();
    while (positions.size() < expectedPositions.size()) {
      await(feed.readNext(), timeout).forEach(entry -> positions.add(entry.getPosition()));
    }
    assertThat(positions).isEqualTo(expectedPositions);
  }
}
