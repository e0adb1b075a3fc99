package io.kestrel.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.command.ActivateRules;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.RulesReport;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.Group;
import io.kestrel.protocol.transfer.Transfer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.LongStream;

/**
 * Drives a ledger with banks 0 to 2. Bank n is at home in region n, and owns the euro accounts 10n
 * and 10n + 1 and the dollar account 10n + 2.
 */
final class SettlementDriver {
  static final int BANK_COUNT = 3;
  static final long CREDIT_LIMIT = 100;

  final LedgerDriver driver;
  final Ledger ledger;
  private long nextId;

  SettlementDriver(int rulesVersion) {
    driver = new LedgerDriver(4, rulesVersion);
    ledger = driver.ledger;
    driver.networkTimeMillis = driver.timestampMillis;
    for (int bankId = 0; bankId < BANK_COUNT; bankId++) {
      runCommand(
          LedgerDriver.createAdmission(bankId, bankId),
          new RegistryOperation.OpenAccounts(bankId, 10L * bankId, 2, "EUR", CREDIT_LIMIT),
          new RegistryOperation.OpenAccounts(bankId, 10L * bankId + 2, 1, "USD", CREDIT_LIMIT));
    }
  }

  static String getCurrency(long account) {
    return account % 10 == 2 ? "USD" : "EUR";
  }

  static Group.Leg createLeg(long payerAccount, long payeeAccount, long amount) {
    return new Group.Leg(
        payerAccount, payeeAccount, amount, getCurrency(payerAccount), new byte[0]);
  }

  ResultCode runCommand(Operation... operations) {
    return driver.runCommand(Scope.NETWORK, operations);
  }

  void activateLatestRules() {
    List<RulesReport> reports = new ArrayList<>();
    for (int clusterId : ledger.getTopology().clusterIds()) {
      for (Member member : ledger.listMembers(clusterId)) {
        reports.add(
            RulesReport.create(
                driver.signing,
                clusterId,
                LedgerDriver.getPrivateKey(member.name()),
                Rules.LATEST));
      }
    }
    assertThat(runCommand(new ActivateRules(Rules.LATEST, reports))).isEqualTo(ResultCode.OK);
  }

  /** Advances every clock, and executes no batch. */
  void advanceTime(long millis) {
    driver.timestampMillis += millis;
    driver.networkTimeMillis = driver.timestampMillis;
  }

  /** Executes a cut of one empty batch, and returns its entries. */
  List<TransferEntry> executeEmptyCut() {
    long firstPosition = ledger.getSize();
    driver.executeBatch(0, Payload.EMPTY);
    ledger.finishCut();
    return listEntries(firstPosition);
  }

  UUID createId() {
    return new UUID(1, nextId++);
  }

  Transfer createPayment(long payerAccount, long payeeAccount, long amount) {
    return new Transfer(
        createId(), payerAccount, payeeAccount, amount, getCurrency(payerAccount), new byte[0]);
  }

  Transfer createReservation(
      long payerAccount, long payeeAccount, long amount, long durationMillis) {
    return createPayment(payerAccount, payeeAccount, amount)
        .withAction(new Action.Reservation(driver.timestampMillis + durationMillis));
  }

  /** Returns a group that expires a second from now. */
  Transfer createGroup(
      int submitterBankId, Collection<Integer> signerBankIds, List<Group.Leg> legs) {
    UUID id = createId();
    Group group = new Group(driver.timestampMillis + 1000, legs, List.of());
    for (int bankId : signerBankIds) {
      Signature signature =
          driver.signing.sign(
              LedgerDriver.getPrivateKey("bank-" + bankId),
              Domain.GROUP,
              group.createSignedMessage(submitterBankId, id));
      group =
          group.withCoSignature(
              new Group.CoSignature(
                  bankId, LedgerDriver.getPublicKey("bank-" + bankId), signature));
    }
    return Transfer.createGroup(id, group);
  }

  /** Executes one request in a cut of its own, and returns the entries from its first on. */
  List<TransferEntry> executeRequest(int bankId, BitSet recordedKeys, List<Transfer> transfers) {
    int clusterId = Objects.requireNonNull(ledger.findBank(bankId)).homeClusterId();
    MarkedRequest marked =
        MarkedRequest.create(driver.signRequest(clusterId, bankId, 0, transfers), recordedKeys);
    MarkedRequest decoded = ByteReader.decode(marked.toBytes(), MarkedRequest::decode);
    assertThat(decoded).isEqualTo(marked);
    long firstPosition =
        driver.executeBatch(
            clusterId, new Payload(List.of(decoded), List.of(), List.of(), List.of(), null));
    ledger.finishCut();
    List<TransferEntry> entries = listEntries(firstPosition);
    assertThat(entries.stream().filter(entry -> !entry.isCreditCopy()).count())
        .isEqualTo(marked.getEntryCount());
    return entries;
  }

  List<TransferEntry> executeTransfers(int bankId, Transfer... transfers) {
    return executeRequest(bankId, new BitSet(), List.of(transfers));
  }

  ResultCode runTransfer(int bankId, Transfer transfer) {
    return executeTransfers(bankId, transfer).getFirst().result();
  }

  List<TransferEntry> listEntries(long firstPosition) {
    return LongStream.range(firstPosition, ledger.getSize())
        .mapToObj(position -> (TransferEntry) driver.getEntry(position))
        .toList();
  }
}
