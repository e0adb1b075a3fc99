package io.kestrel.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.protocol.transfer.Transfer;
import org.junit.jupiter.api.Test;

/** A view keeps the state of its position, and shares what has not changed with the next one. */
class LedgerViewTest {
  private final SettlementDriver banks = new SettlementDriver(Rules.V3);
  private final Ledger ledger = banks.ledger;

  @Test
  void paymentCopiesNeitherBanksNorGovernance() {
    LedgerView before = ledger.createView();
    assertThat(banks.runTransfer(0, banks.createPayment(0, 1, 5))).isEqualTo(ResultCode.OK);
    LedgerView after = ledger.createView();

    assertThat(after.getSize()).isEqualTo(before.getSize() + 1);
    assertThat(after.listBanks()).isSameAs(before.listBanks());
    assertThat(after.getGovernance()).isSameAs(before.getGovernance());
  }

  @Test
  void migrationChangesTheNextViewAtTheSameMembershipVersion() {
    banks.activateLatestRules();
    LedgerView before = ledger.createView();
    Transfer migration = Transfer.createMigration(banks.createId(), KeyPolicy.UETR_ONLY);
    assertThat(banks.runTransfer(0, migration)).isEqualTo(ResultCode.MIGRATED);
    LedgerView after = ledger.createView();

    assertThat(after.getMembershipVersion()).isEqualTo(before.getMembershipVersion());
    assertThat(before.listBanks()).noneMatch(Bank::isMigrated);
    assertThat(after.findBank(0)).isEqualTo(ledger.findBank(0)).matches(Bank::isMigrated);
  }

  @Test
  void commandsChangeOnlyLaterViews() {
    LedgerView before = ledger.createView();
    long stateBytes = new StateSize(ledger).estimateBytes();
    banks.runCommand(LedgerDriver.createAdmission(7, 0));
    assertThat(ledger.createView().findBank(7)).isNotNull();
    banks.runCommand(new RegistryOperation.SuspendBank(1));
    banks.activateLatestRules();
    LedgerView after = ledger.createView();

    assertThat(after.listBanks()).isEqualTo(ledger.listBanks());
    assertThat(new StateSize(after).estimateBytes())
        .isEqualTo(new StateSize(ledger).estimateBytes());
    assertThat(before.findBank(7)).isNull();
    assertThat(before.listBanks()).noneMatch(Bank::suspended);
    assertThat(before.getRulesVersion()).isEqualTo(Rules.V3);
    assertThat(new StateSize(before).estimateBytes()).isEqualTo(stateBytes);
  }

  @Test
  void restoreReplacesTheBanksOfTheNextView() {
    LedgerSnapshot snapshot =
        ByteReader.decode(ledger.captureSnapshot().toBytes(), LedgerSnapshot::decode);
    banks.runCommand(LedgerDriver.createAdmission(7, 0));
    assertThat(ledger.createView().findBank(7)).isNotNull();
    ledger.restore(snapshot);

    assertThat(ledger.createView().findBank(7)).isNull();
  }
}
