package io.kestrel.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.directory.AgentId;
import io.kestrel.protocol.genesis.Rules;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class StateSizeTest {
  private final LedgerDriver driver = new SettlementDriver(Rules.V5).driver;
  private final StateSize size = new StateSize(driver.ledger);

  static Stream<List<Operation>> listGrowingCommands() {
    return Stream.of(
        List.of(new RegistryOperation.OpenAccounts(1, 1_000, 10, "EUR", 0)),
        List.of(LedgerDriver.createAdmission(100, 0), LedgerDriver.createAdmission(101, 0)),
        IntStream.range(0, 4)
            .<Operation>mapToObj(
                index ->
                    new RegistryOperation.AddBankKey(1, LedgerDriver.getPublicKey("k" + index)))
            .toList(),
        Stream.of("EUR", "USD", "SGD", "BRL", "NGN", "AUD", "GBP", "CHF", "JPY")
            .<Operation>map(currency -> new RegistryOperation.LimitBank(1, currency, 1, 1))
            .toList(),
        List.of(createDirectoryEntry("A")));
  }

  @ParameterizedTest
  @MethodSource("listGrowingCommands")
  void dropsACommandBeyondTheBatchLimitWithoutConsumingIt(List<Operation> operations) {
    Operation[] array = operations.toArray(Operation[]::new);
    long nextBytes =
        size.estimateBytes() + size.estimateGrowthBytes(driver.createCommand(Scope.NETWORK, array));
    EncodedCommand command = driver.signAsOperators(Scope.NETWORK, array);

    assertThat(executeWithLimit(command, nextBytes - 1)).isFalse();
    assertThat(executeWithLimit(command, nextBytes)).isTrue();

    assertThat(size.estimateBytes()).isEqualTo(nextBytes);
    driver.assertReproducible();
  }

  @Test
  void fullLedgerAddsAKeyAndReplacesADirectoryEntry() {
    driver.runCommand(Scope.NETWORK, createDirectoryEntry("A"));

    for (Operation operation :
        List.of(
            new RegistryOperation.AddBankKey(1, LedgerDriver.getPublicKey("next")),
            createDirectoryEntry("B"))) {
      assertThat(executeWithLimit(driver.signAsOperators(Scope.NETWORK, operation), 0)).isTrue();
    }
  }

  private static Operation createDirectoryEntry(String system) {
    return new RegistryOperation.SetDirectoryEntry(
        1,
        IntStream.range(0, 3).mapToObj(index -> new AgentId(system + ":" + index)).toList(),
        List.of());
  }

  /** Returns whether the command got an entry. */
  private boolean executeWithLimit(EncodedCommand command, long maxStateBytes) {
    Payload payload =
        new Payload(
            List.of(),
            List.of(command),
            List.of(),
            List.of(),
            null,
            List.of(),
            List.of(),
            false,
            false,
            maxStateBytes);
    long ledgerSize = driver.ledger.getSize();
    driver.executeBatch(0, ByteReader.decode(payload.toBytes(), Payload::decode));
    driver.ledger.finishCut();
    return driver.ledger.getSize() > ledgerSize;
  }
}
