package io.kestrel.ledger;

import static io.kestrel.ledger.LedgerDriver.FRANKFURT;
import static io.kestrel.ledger.LedgerDriver.createAdmission;
import static io.kestrel.ledger.LedgerDriver.createMember;
import static io.kestrel.ledger.LedgerDriver.getPublicKey;
import static io.kestrel.protocol.entry.ResultCode.DAILY_LIMIT_EXCEEDED;
import static io.kestrel.protocol.entry.ResultCode.OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.command.MemberOperation.ReplaceMember;
import io.kestrel.protocol.command.RegionOperation.RetireRegion;
import io.kestrel.protocol.command.RegistryOperation.AddAuditor;
import io.kestrel.protocol.command.RegistryOperation.LimitBank;
import io.kestrel.protocol.command.RegistryOperation.OpenAccounts;
import io.kestrel.protocol.command.RegistryOperation.SuspendBank;
import io.kestrel.protocol.command.Scope;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class LedgerSnapshotTest {
  private final LedgerDriver driver = new LedgerDriver(4);

  LedgerSnapshotTest() {
    driver.runCommand(
        Scope.NETWORK,
        createAdmission(1, 0),
        new OpenAccounts(1, 0, 1000, "EUR", 100),
        new LimitBank(1, "EUR", 100, 150),
        new AddAuditor(getPublicKey("auditor")));
    driver.runTransfer(1, 0, 999, 70);
    driver.runCommand(FRANKFURT, new ReplaceMember("f0", createMember("a")));
  }

  @Test
  void isUnaffectedByLaterExecution() {
    byte[] expected = driver.ledger.captureSnapshot().toBytes();
    LedgerSnapshot snapshot = driver.ledger.captureSnapshot();

    continueExecution(driver);

    assertThat(snapshot.toBytes()).isEqualTo(expected);
  }

  @Test
  void continuesWithTheSameEntriesAfterARestore() {
    LedgerDriver restored = new LedgerDriver(4);
    restored.runCommand(
        Scope.NETWORK, createAdmission(7, 0), new OpenAccounts(7, 5000, 9, "USD", 0));
    long versionBefore = restored.ledger.getMembershipVersion();
    restored.ledger.restore(
        ByteReader.decode(driver.ledger.captureSnapshot().toBytes(), LedgerSnapshot::decode));
    restored.entries.clear();
    restored.entries.addAll(driver.entries);
    assertThat(restored.ledger.getMembershipVersion()).isNotEqualTo(versionBefore);
    assertThat(restored.ledger.findAccount(5000)).isNull();

    continueExecution(driver);
    continueExecution(restored);

    assertThat(restored.entries).containsExactlyElementsOf(driver.entries);
    restored.assertReproducible();
  }

  @Property(tries = 100)
  void tableMatchesAMapThroughCapturesAndRollbacks(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    RowTable table = new RowTable(2);
    Map<Long, Long> expected = new HashMap<>();
    for (int round = 0; round < 10; round++) {
      TableImage image = table.capture();
      Map<Long, Long> changed = new HashMap<>(expected);
      for (int count = random.nextInt(200); count > 0; count--) {
        long key = random.nextInt(1000);
        long value = random.nextLong() >> random.nextInt(64);
        int row = table.findRow(key);
        table.setValue(row == RowTable.NO_ROW ? table.addRow(key) : row, 1, value);
        changed.put(key, value);
      }
      switch (random.nextInt(3)) {
        case 0 -> table.rollBack(image);
        case 1 -> table.restore(TableImage.decode(new ByteReader(image.toBytes()), 2));
        default -> expected = changed;
      }
    }
    for (long key = 0; key < 1000; key++) {
      int row = table.findRow(key);
      assertThat(row == RowTable.NO_ROW ? null : table.getValue(row, 1))
          .isEqualTo(expected.get(key));
    }
  }

  @Property(tries = 100)
  void imageIsUnchangedUntilItsReleaseWhateverHappensToOthers(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    RowTable table = new RowTable(2);
    Map<TableImage, byte[]> expectedBytes = new LinkedHashMap<>();
    for (int round = 0; round < 30; round++) {
      TableImage image = table.capture();
      expectedBytes.put(image, image.toBytes());
      for (int count = random.nextInt(20); count > 0; count--) {
        long key = random.nextInt(200);
        int row = table.findRow(key);
        table.setValue(row == RowTable.NO_ROW ? table.addRow(key) : row, 1, random.nextLong());
      }
      if (random.nextInt(3) == 0) {
        table.rollBack(image);
      }
      for (TableImage held : List.copyOf(expectedBytes.keySet())) {
        if (random.nextBoolean()) {
          table.release(held);
          expectedBytes.remove(held);
        }
      }
      IntStream.range(0, table.getRowCount() / 2)
          .forEach(row -> table.setValue(row, 1, random.nextLong()));
      expectedBytes.forEach((held, bytes) -> assertThat(held.toBytes()).isEqualTo(bytes));
    }
  }

  @Test
  void writeCopiesNoPageOfAReleasedImage() {
    RowTable table = new RowTable(2);
    int row = table.addRow(7);
    TableImage released = table.capture();
    table.release(released);

    table.setValue(row, 1, 8);

    assertThat(table.capture().copyPageReferences()[0]).isSameAs(released.copyPageReferences()[0]);
  }

  private static void continueExecution(LedgerDriver target) {
    assertThat(target.runTransfer(1, 999, 500, 81)).isEqualTo(DAILY_LIMIT_EXCEEDED);
    assertThat(target.runTransfer(1, 999, 500, 80)).isEqualTo(OK);
    target.runCommand(Scope.NETWORK, new OpenAccounts(1, 1000, 300, "EUR", 0), new SuspendBank(1));
    target.reportReady("a");
    target.endEpoch(0);
    target.runCommand(Scope.NETWORK, new RetireRegion(0, 1));
  }
}
