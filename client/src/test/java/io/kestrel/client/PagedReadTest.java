package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.scripted.ScriptedReplica;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.api.TransferStatuses;
import io.kestrel.protocol.transfer.Transfer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads of many pages advance on a slow link, and beside a voter that sends short pages. */
class PagedReadTest extends ScriptedTestBase {
  @ParameterizedTest
  @ValueSource(longs = {250_000, 1_000_000})
  void readsFeedBacklogAtAThirdOfTheLinkRate(long bitsPerSecond) {
    List<Long> expectedPositions = recordTransfers(20_000);
    network.limitDownlink(bitsPerSecond);
    long startNanos = scheduler.getMonotonicNanos();
    Feed feed = openBank(createBuilder()).openFeed(0);

    List<TransferReceipt> entries = new ArrayList<>();
    while (entries.size() < expectedPositions.size()) {
      entries.addAll(await(feed.readAvailable()).value());
    }

    assertThat(entries).extracting(TransferReceipt::getPosition).isEqualTo(expectedPositions);
    long bitCount = 8 * entries.stream().mapToLong(entry -> entry.getEntryBytes().length).sum();
    assertThat(Duration.ofNanos(scheduler.getMonotonicNanos() - startNanos))
        .isLessThan(Duration.ofSeconds(3 * bitCount / bitsPerSecond));
  }

  @Test
  void readsALongStatementOnASlowLink() {
    recordTransfers(10_000);
    network.limitDownlink(1_000_000);
    for (ScriptedReplica voter : getHome().getVoters()) {
      voter.overrideCalls(call -> call.hasGetLinkedEntries() ? createMergedPage(call) : null);
    }
    BankClient bank = openBank(createBuilder()).withTimeout(Duration.ofSeconds(15));

    AccountStatement statement = await(bank.getStatement(PAYER, Long.MAX_VALUE, 10_000)).value();

    assertThat(statement.entries()).hasSize(10_000);
  }

  @Test
  void findsAPageOfTransfersOnASlowLink() {
    List<UUID> ids = new ArrayList<>();
    for (int index = 0; index < BankClient.MAX_LOOKUP_COUNT; index++) {
      ids.add(new UUID(1, index));
      network.recordTransfer(
          BANK_ID, new Transfer(ids.get(index), 100, 200, 1, "EUR", new byte[140]));
    }
    network.limitDownlink(128_000);

    assertThat(await(openBank(createBuilder()).findTransfers(ids)).value()).hasSameSizeAs(ids);
  }

  @Test
  void findsTheTransfersThatAVoterOmitsFromItsPages() {
    List<UUID> ids = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      ids.add(new UUID(1, index));
      if (index % 2 == 0) {
        network.recordTransfer(BANK_ID, createTransfer(1).withId(ids.get(index)));
      }
    }
    ServerFrame emptyPage =
        ServerFrame.newBuilder()
            .setTransferStatuses(
                TransferStatuses.newBuilder()
                    .setRecorded(network.proveEntries(getHome(), 100, 0, 100, List.of())))
            .build();
    getHome()
        .getVoters()
        .forEach(
            voter ->
                voter.overrideCalls(
                    call ->
                        call.hasFindTransfers()
                                && call.getFindTransfers().getAbsentBeforeMillis() == 0
                            ? emptyPage
                            : null));

    assertThat(await(openBank(createBuilder()).findTransfers(ids)).value()).hasSize(100);
  }

  @Test
  void crossesAGapOfAFeedOnASlowLink() {
    List<Long> expectedPositions = recordGapAndLimitDownlink();
    Feed feed = openBank(createBuilder()).openFeed(0);

    List<TransferReceipt> entries = await(feed.readAvailable()).value();

    assertThat(entries.get(0).getPosition()).isEqualTo(expectedPositions.get(0));
  }

  @Test
  void readsAcrossAGapOfAFeedForAsLongAsItAdvances() {
    List<Long> expectedPositions = recordGapAndLimitDownlink();
    Feed feed = openBank(createBuilder()).withTimeout(Duration.ofSeconds(3)).openFeed(0);
    assertFails(feed.readAvailable(), ErrorCode.DEADLINE_EXCEEDED);

    List<TransferReceipt> entries = await(feed.readAcrossGaps(), Duration.ofMinutes(10)).value();

    assertThat(entries.get(0).getPosition()).isEqualTo(expectedPositions.get(0));
    getHome().getVoters().forEach(ScriptedReplica::crash);
    network.getCluster(1).getVoters().forEach(ScriptedReplica::crash);
    assertFails(feed.readAcrossGaps(), ErrorCode.DEADLINE_EXCEEDED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void asksAnotherVoterAfterAShortPage(int liarIndex) {
    recordTransfers(100);
    ScriptedReplica liar = getHome().getVoters().get(liarIndex);
    liar.overrideCalls(
        call ->
            call.hasGetEntries()
                ? ServerFrame.newBuilder()
                    .setEntries(
                        network.proveEntries(
                            getHome(),
                            100,
                            0,
                            call.getConsistencySize(),
                            List.of(call.getGetEntries().getFirstPosition())))
                    .build()
                : null);
    BankClient bank = openBank(createBuilder());

    int firstPageSize = await(bank.getEntries(0, 50)).value().size();

    assertThat(await(bank.getEntries(firstPageSize, 50)).value()).hasSize(50);
  }

  private List<Long> recordGapAndLimitDownlink() {
    for (int index = 0; index < 60_000; index++) {
      network.recordTransfer(2, new Transfer(new UUID(0, index), 200, 300, 1, "EUR", new byte[0]));
    }
    List<Long> positions = recordTransfers(10_000);
    network.limitDownlink(250_000);
    return positions;
  }

  /** Like a real replica, it puts up to 256 KiB of adjacent entries in one range. */
  private ServerFrame createMergedPage(ClientFrame call) {
    long endPosition = call.getGetLinkedEntries().getNewestPosition() + 1;
    int entryCount = Math.min(call.getGetLinkedEntries().getMaxCount(), 3_500);
    List<Long> positions =
        LongStream.range(Math.max(0, endPosition - entryCount), endPosition).boxed().toList();
    return ServerFrame.newBuilder()
        .setEntries(
            network.proveEntries(
                getHome(), network.getLedger().getSize(), 0, call.getConsistencySize(), positions))
        .build();
  }

  private List<Long> recordTransfers(int count) {
    return LongStream.generate(() -> network.recordTransfer(BANK_ID, createTransfer(1)))
        .limit(count)
        .boxed()
        .toList();
  }
}
