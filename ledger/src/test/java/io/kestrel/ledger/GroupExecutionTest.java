package io.kestrel.ledger;

import static io.kestrel.ledger.SettlementDriver.createLeg;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.transfer.Group;
import io.kestrel.protocol.transfer.Transfer;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GroupExecutionTest {
  private final SettlementDriver banks = new SettlementDriver(Rules.LATEST);
  private final Transfer exchange =
      banks.createGroup(0, List.of(1), List.of(createLeg(0, 20, 50), createLeg(12, 22, 60)));

  @Test
  void checksFundsOnTheNetChange() {
    Transfer group =
        banks.createGroup(
            2, List.of(0, 1), List.of(createLeg(0, 10, 5000), createLeg(10, 0, 4900)));
    assertThat(banks.executeTransfers(2, group))
        .map(TransferEntry::result)
        .containsExactly(ResultCode.GROUP_SETTLED, ResultCode.OK, ResultCode.OK);
    assertThat(banks.driver.getAccount(0).balance()).isEqualTo(-100);
  }

  @Test
  void failsIfAmountsWouldWrapAround() {
    Group.Leg leg = createLeg(0, 10, Long.MAX_VALUE);
    assertThat(
            banks.runTransfer(
                0, banks.createGroup(0, List.of(), List.of(leg, leg, createLeg(0, 10, 2)))))
        .isEqualTo(ResultCode.BALANCE_OVERFLOW);
  }

  @Test
  void unfundedGroupRevealsNothingOfAPayeesBalance() {
    assertThat(banks.runTransfer(2, banks.createPayment(20, 10, 50))).isEqualTo(ResultCode.OK);
    Transfer group =
        banks.createGroup(
            0, List.of(), List.of(createLeg(0, 10, Long.MAX_VALUE - 60), createLeg(0, 10, 20)));

    TransferEntry entry = banks.executeTransfers(0, group).getFirst();

    assertThat(entry.result()).isEqualTo(ResultCode.INSUFFICIENT_FUNDS);
    assertThat(entry.failedLegIndex()).isZero();
  }

  @Test
  void failureReachesEachSignerAndNoPayee() {
    banks.runCommand(new RegistryOperation.LimitBank(1, "USD", 59, 1000));
    List<TransferEntry> entries = banks.executeTransfers(0, exchange);

    assertThat(entries)
        .map(TransferEntry::result)
        .containsExactly(
            ResultCode.TRANSFER_LIMIT_EXCEEDED,
            ResultCode.GROUP_FAILED,
            ResultCode.TRANSFER_LIMIT_EXCEEDED);
    assertThat(entries.getFirst().failedLegIndex()).isEqualTo(1);
    assertThat(entries).map(entry -> entry.isInFeed(1)).containsExactly(false, false, true);
    assertThat(entries).noneMatch(entry -> entry.isInFeed(2));
  }

  @Test
  void failsForTheStateOfASigner() {
    banks.runCommand(new RegistryOperation.SuspendBank(1));
    assertThat(banks.runTransfer(0, exchange)).isEqualTo(ResultCode.SIGNER_SUSPENDED);
    banks.runCommand(new RegistryOperation.RevokeBankKey(1, 0));
    assertThat(banks.runTransfer(0, exchange)).isEqualTo(ResultCode.SIGNER_KEY_REVOKED);
  }

  @Test
  void signatureUnderAnotherBanksKeyDebitsNothing() {
    Transfer signed = banks.createGroup(0, List.of(2), List.of(createLeg(10, 0, 5)));
    Group group = (Group) signed.action();
    Group.CoSignature signer = group.coSignatures().getFirst();
    List<TransferEntry> entries =
        banks.executeTransfers(
            0,
            signed.withAction(
                group.withCoSignature(new Group.CoSignature(1, signer.key(), signer.signature()))));

    assertThat(entries.getFirst().result()).isEqualTo(ResultCode.UNKNOWN_SIGNER);
    assertThat(entries).noneMatch(entry -> entry.isInFeed(1) || entry.isInStatement(10));
    assertThat(banks.runTransfer(0, signed)).isEqualTo(ResultCode.MISSING_SIGNATURE);
  }

  @Test
  void coSignatureCoversTheSubmitterTheIdTheLegsAndTheExpiry() {
    Group group = (Group) exchange.action();
    assertThat(isAuthentic(0, exchange)).isTrue();
    assertThat(isAuthentic(2, exchange)).isFalse();
    assertThat(isAuthentic(0, Transfer.createGroup(banks.createId(), group))).isFalse();
    assertThat(
            isAuthentic(
                0,
                exchange.withAction(
                    new Group(group.expiryMillis() + 1, group.legs(), group.coSignatures()))))
        .isFalse();
    assertThat(
            isAuthentic(
                0,
                exchange.withAction(
                    new Group(
                        group.expiryMillis(), group.legs().subList(1, 2), group.coSignatures()))))
        .isFalse();
  }

  @Test
  void oldBatchFailsAfterTheNetworkTimeHasPassedTheExpiry() {
    banks.driver.networkTimeMillis += 1001;
    assertThat(banks.runTransfer(0, exchange)).isEqualTo(ResultCode.DEADLINE_PASSED);
    banks.driver.assertReproducible();
  }

  @Test
  void fastClocksOfTheSubmitterStartNoDayForASigner() {
    banks.runCommand(new RegistryOperation.LimitBank(1, "EUR", 100, 60));
    banks.runTransfer(1, banks.createPayment(10, 0, 60));
    banks.driver.timestampMillis += TimeUnit.DAYS.toMillis(3);
    assertThat(banks.runTransfer(0, banks.createGroup(0, List.of(1), List.of(createLeg(10, 0, 5)))))
        .isEqualTo(ResultCode.DAILY_LIMIT_EXCEEDED);
  }

  @Test
  void executesSeveralOfTheLargestGroupsInOneBatch() {
    List<Group.Leg> legs =
        IntStream.range(0, Group.MAX_LEG_COUNT)
            .mapToObj(
                index ->
                    new Group.Leg(
                        index % 2, 1 - index % 2, 7, "EUR", new byte[Transfer.MAX_REFERENCE_BYTES]))
            .toList();
    List<MarkedRequest> requests =
        Stream.generate(
                () ->
                    new MarkedRequest(
                        banks.driver.signRequest(
                            0, 0, 0, List.of(banks.createGroup(0, List.of(), legs))),
                        new BitSet()))
            .limit(3)
            .toList();
    long firstPosition =
        banks.driver.executeBatch(0, new Payload(requests, List.of(), List.of(), List.of(), null));

    assertThat(banks.listEntries(firstPosition))
        .hasSize(3 * (1 + Group.MAX_LEG_COUNT))
        .allMatch(entry -> entry.result().isSuccess());
    banks.driver.assertReproducible();
  }

  private boolean isAuthentic(int bankId, Transfer group) {
    return banks
        .driver
        .signRequest(bankId, bankId, 0, List.of(group))
        .isSignedBy(banks.driver.signing, LedgerDriver.getPublicKey("bank-" + bankId));
  }
}
