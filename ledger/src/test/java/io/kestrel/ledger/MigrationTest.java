package io.kestrel.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.command.AccountState;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.EntryKeys;
import io.kestrel.protocol.entry.EntryLayout;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.RequestHeader;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKey;
import io.kestrel.protocol.transfer.UetrLinks;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Banks 0 to 2 were admitted under rules version 3. Only bank 0 migrates. */
class MigrationTest {
  private final SettlementDriver banks = new SettlementDriver(Rules.V3);
  private final LedgerDriver driver = banks.driver;

  @BeforeEach
  void migrateFirstBank() {
    assertThat(runMigration(0, KeyPolicy.UETR_ONLY)).isEqualTo(ResultCode.OUTDATED_REQUEST);
    banks.activateLatestRules();
    assertThat(runMigration(0, KeyPolicy.UETR_ONLY)).isEqualTo(ResultCode.MIGRATED);
  }

  @AfterEach
  void replayEntries() {
    driver.assertReproducible();
  }

  @Test
  void fixesThePositionAndThePolicyOnce() {
    long position = banks.ledger.getSize() - 1;
    assertThat(runMigration(0, KeyPolicy.UETR_AND_TX_ID)).isEqualTo(ResultCode.ALREADY_MIGRATED);
    Bank bank = Objects.requireNonNull(banks.ledger.findBank(0));
    assertThat(bank.migrationPosition()).isEqualTo(position);
    assertThat(bank.keyPolicy()).isEqualTo(KeyPolicy.UETR_ONLY);

    banks.runCommand(LedgerDriver.createAdmission(3, 0));
    assertThat(runMigration(3, KeyPolicy.UETR_ONLY)).isEqualTo(ResultCode.KEY_POLICY_SET);
  }

  @Test
  void requestOfTheOtherVersionMovesNothing() {
    Request legacy =
        Request.create(
            new RequestHeader(0, 0, 0, driver.timestampMillis, 1),
            List.of(banks.createPayment(0, 1, 5)),
            _ -> Signature.fromBytes(new byte[Signature.SIZE]));
    assertThat(driver.executeRequest(legacy, new BitSet()).getFirst().result())
        .isEqualTo(ResultCode.OUTDATED_REQUEST);
    assertThat(
            banks.runTransfer(1, banks.createPayment(10, 11, 5).withAlternateId(banks.createId())))
        .isEqualTo(ResultCode.OUTDATED_REQUEST);
  }

  @ParameterizedTest
  @CsvSource({"0, DUPLICATE_ID", "1, DUPLICATE_ALTERNATE_ID"})
  void duplicateRecordsOnlyItsNewKeyAlsoForASuspendedBank(int keyIndex, ResultCode expected) {
    banks.runCommand(new RegistryOperation.SuspendBank(0));
    BitSet recordedKeys = new BitSet();
    recordedKeys.set(MarkedRequest.getMarkIndex(0, keyIndex));
    for (Transfer transfer :
        List.of(
            banks.createPayment(0, 1, 5).withAlternateId(banks.createId()),
            Transfer.createCancellation(banks.createId(), banks.createId()))) {
      TransferEntry entry = banks.executeRequest(0, recordedKeys, List.of(transfer)).getFirst();

      List<TransferKey> keys = transfer.listKeys(0);
      assertThat(entry.result()).isEqualTo(expected);
      assertThat(entry.transfer()).isEqualTo(transfer);
      assertThat(entry.findDuplicateKey()).isEqualTo(transfer.listKeys(0).get(keyIndex));
      assertThat(EntryKeys.listKeys(entry.toBytes()))
          .isEqualTo(
              keyIndex == 0
                  ? List.of(keys.get(1))
                  : List.of(keys.get(0), UetrLinks.deriveLinkKey(keys.get(1), 0)));
    }
  }

  @Test
  void cancellationRecordsBothKeysAndJoinsNoStatement() {
    Transfer cancellation = Transfer.createCancellation(banks.createId(), banks.createId());
    TransferEntry entry = banks.executeTransfers(0, cancellation).getFirst();

    assertThat(entry.result()).isEqualTo(ResultCode.CANCELLED);
    assertThat(EntryKeys.listKeys(entry.toBytes())).hasSize(2).isEqualTo(cancellation.listKeys(0));
    assertThat(driver.getAccount(0).lastPosition()).isEqualTo(Entry.NO_POSITION);
  }

  @Test
  void paymentFailsIfThePayeesPendingCreditsWouldOverflow() {
    banks.runCommand(new RegistryOperation.SetCreditLimit(0, Long.MAX_VALUE));
    assertThat(banks.runTransfer(1, banks.createPayment(10, 0, 1))).isEqualTo(ResultCode.OK);

    List<TransferEntry> entries =
        banks.executeTransfers(
            0,
            banks.createPayment(0, 10, Long.MAX_VALUE).withAlternateId(banks.createId()),
            banks.createPayment(0, 10, 1).withAlternateId(banks.createId()),
            banks.createPayment(0, 10, 1));

    assertThat(entries)
        .map(TransferEntry::result)
        .as("the plain payment needs no credit copy, and the last entry is the first one's copy")
        .containsExactly(ResultCode.OK, ResultCode.BALANCE_OVERFLOW, ResultCode.OK, ResultCode.OK);
    assertThat(driver.getAccount(10).balance()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void feedOfABankThatHasNotMigratedKeepsItsFormat() {
    banks.runCommand(new RegistryOperation.SetAccountState(11, AccountState.FROZEN));
    long firstPosition = banks.ledger.getSize();
    banks.executeTransfers(
        0,
        banks.createPayment(0, 10, 1),
        banks.createPayment(0, 10, 2),
        banks.createPayment(0, 10, 4).withAlternateId(banks.createId()));
    assertThat(banks.runTransfer(0, banks.createReservation(0, 10, 8, 1000)))
        .isEqualTo(ResultCode.PAYEE_NOT_MIGRATED);
    assertThat(
            banks.runTransfer(
                0, banks.createGroup(0, List.of(1), List.of(SettlementDriver.createLeg(10, 0, 8)))))
        .isEqualTo(ResultCode.SIGNER_NOT_MIGRATED);
    assertThat(
            banks.executeTransfers(
                1, banks.createPayment(11, 10, 16), banks.createPayment(10, 11, 32)))
        .map(TransferEntry::result)
        .containsExactly(ResultCode.UNKNOWN_PAYER_ACCOUNT, ResultCode.UNKNOWN_PAYEE_ACCOUNT);

    List<TransferEntry> entries = banks.listEntries(firstPosition);
    assertThat(entries.stream().filter(entry -> entry.isInFeed(1)).toList())
        .allMatch(
            entry ->
                entry.transfer().isPlain()
                    && (entry.request() == null || entry.request().header().isLegacy()))
        .map(entry -> entry.transfer().amount())
        .containsExactly(2L, 1L, 4L, 16L, 32L);
    assertThat(
            entries.stream()
                .filter(TransferEntry::isCreditCopy)
                .map(TransferEntry::toBytes)
                .toList())
        .hasSize(2)
        .allMatch(copy -> EntryKeys.listKeys(copy).isEmpty() && !EntryLayout.isInFeed(copy, 0));
    for (long account : List.of(0L, 10L)) {
      assertThat(
              entries.stream()
                  .mapToLong(entry -> entry.getBalanceChanges().getBalanceChange(account))
                  .sum())
          .isEqualTo(driver.getAccount(account).balance())
          .isEqualTo(account == 0 ? -7 : 7);
    }
  }

  @Test
  void replayRequiresTheCreditCopy() {
    banks.executeTransfers(0, banks.createPayment(0, 10, 1));
    banks.runCommand(new RegistryOperation.SuspendBank(2));
    EntryReplayer replayer = new EntryReplayer(driver.genesis, LedgerDriver.SCHEME);
    driver.entries.subList(0, driver.entries.size() - 2).forEach(replayer::replayEntry);

    assertThat(replayer.isInsideRequest()).isTrue();
    assertThatThrownBy(() -> replayer.replayEntry(driver.entries.getLast()))
        .isInstanceOf(VerificationException.class);
  }

  private ResultCode runMigration(int bankId, KeyPolicy keyPolicy) {
    return banks.runTransfer(bankId, Transfer.createMigration(banks.createId(), keyPolicy));
  }
}
