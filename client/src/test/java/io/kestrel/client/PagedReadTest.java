package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.scripted.ScriptedReplica;
import io.kestrel.protocol.api.ServerFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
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

  private List<Long> recordTransfers(int count) {
    return LongStream.generate(() -> network.recordTransfer(BANK_ID, createTransfer(1)))
        .limit(count)
        .boxed()
        .toList();
  }
}
