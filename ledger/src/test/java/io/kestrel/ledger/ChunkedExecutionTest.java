package io.kestrel.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.command.RegistryOperation.OpenAccounts;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.transfer.Transfer;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A batch executes in chunks, and a replay one transfer at a time. Both give the same entries. */
class ChunkedExecutionTest {
  private static final int ACCOUNT_COUNT = 40;

  private final Random random = new Random(1);
  private final LedgerDriver driver = new LedgerDriver(4);

  /** Random numbers collide in the account index. The last account is never opened. */
  private final long[] accounts = random.longs(ACCOUNT_COUNT + 1, 1, 1L << 40).toArray();

  @Test
  void replayAcceptsABatchWhoseRequestsFillTheLargestChunk() {
    driver.runCommand(Scope.NETWORK, LedgerDriver.createAdmission(1, 0));
    for (int index = 0; index < ACCOUNT_COUNT; index++) {
      driver.runCommand(Scope.NETWORK, new OpenAccounts(1, accounts[index], 1, "EUR", 500));
    }
    List<MarkedRequest> requests =
        List.of(
            createRequest(127, 0),
            createRequest(1024, 0),
            createRequest(3, 1),
            createRequest(300, 0.5),
            createRequest(1, 0),
            createRequest(60, 0.9));

    long firstPosition =
        driver.executeBatch(0, new Payload(requests, List.of(), List.of(), List.of(), null));

    assertThat(driver.ledger.getSize() - firstPosition)
        .isEqualTo(requests.stream().mapToInt(MarkedRequest::getEntryCount).sum());
    EntryReplayer replayer = new EntryReplayer(driver.genesis, LedgerDriver.SCHEME);
    driver.entries.forEach(replayer::replayEntry);
    assertThat(replayer.getLedger().captureSnapshot().toBytes())
        .isEqualTo(driver.ledger.captureSnapshot().toBytes());
  }

  private MarkedRequest createRequest(int transferCount, double duplicateShare) {
    List<Transfer> transfers = Stream.generate(this::createTransfer).limit(transferCount).toList();
    BitSet duplicates = new BitSet();
    IntStream.range(0, transferCount)
        .filter(_ -> random.nextDouble() < duplicateShare)
        .forEach(duplicates::set);
    return new MarkedRequest(driver.signRequest(0, 1, 0, transfers), duplicates);
  }

  private Transfer createTransfer() {
    return new Transfer(
        new UUID(0, random.nextLong()),
        accounts[random.nextInt(accounts.length)],
        accounts[random.nextInt(accounts.length)],
        random.nextInt(1, 300),
        "EUR",
        new byte[random.nextInt(30)]);
  }
}
