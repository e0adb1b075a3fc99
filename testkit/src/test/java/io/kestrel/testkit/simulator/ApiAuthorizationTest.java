package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.api.Authenticate;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.FindSettlement;
import io.kestrel.protocol.api.GetBalances;
import io.kestrel.protocol.api.ListRegistry;
import io.kestrel.protocol.api.Role;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.command.AccountState;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.entry.CommandEntry;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.receipt.BalanceList;
import io.kestrel.protocol.receipt.BalanceStatement;
import io.kestrel.protocol.receipt.FrameBytes;
import io.kestrel.protocol.receipt.SettlementQuery;
import io.kestrel.protocol.receipt.SettlementStatement;
import io.kestrel.protocol.transfer.Transfer;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

final class ApiAuthorizationTest extends ApiScenario {
  @Test
  void bankReadsNothingOfAnotherBank() {
    Transfer transfer = createTransfer(REMOTE_BANK, 5);
    long position = settleTransfer(transfer);
    FrameClient otherBank = connect(HOME, 1).authenticateBank(1);

    for (ClientFrame.Builder call : listBankCalls(transfer, position)) {
      assertThat(otherBank.getErrorCode(call))
          .as("%s", call)
          .isEqualTo(ErrorCode.PERMISSION_DENIED);
    }
    assertThat(
            otherBank.getErrorCode(
                Calls.getLinkedEntries(read -> read.setBankId(1).setNewestPosition(position))))
        .isEqualTo(ErrorCode.PERMISSION_DENIED);
    assertThat(
            otherBank.getErrorCode(
                Calls.getLinkedEntries(read -> read.setAccountId(1).setNewestPosition(position))))
        .isEqualTo(ErrorCode.PERMISSION_DENIED);
  }

  @Test
  void operatorReadsNoTransferOrBalanceAndBankNoGovernance() {
    Transfer transfer = createTransfer(REMOTE_BANK, 5);
    long position = settleTransfer(transfer);
    FrameClient operator = connect(HOME, 1).authenticateOperator();

    for (ClientFrame.Builder call : listBankCalls(transfer, position)) {
      assertThat(operator.getErrorCode(call)).as("%s", call).isEqualTo(ErrorCode.PERMISSION_DENIED);
    }
    assertThat(operator.makeCall(Calls.getMembership()).getMembership().getClustersCount())
        .isEqualTo(3);
    assertThat(
            bank.getErrorCode(
                ClientFrame.newBuilder().setListRegistry(ListRegistry.getDefaultInstance())))
        .isEqualTo(ErrorCode.PERMISSION_DENIED);
    assertThat(bank.getErrorCode(Calls.getMembership())).isEqualTo(ErrorCode.PERMISSION_DENIED);
    assertThat(bank.getErrorCode(Calls.getEntries(0, 1))).isEqualTo(ErrorCode.PERMISSION_DENIED);
  }

  @Test
  void unknownKeyReadsNothingInAnyRole() {
    Transfer transfer = createTransfer(REMOTE_BANK, 5);
    long position = settleTransfer(transfer);
    FrameClient client = connect(HOME, 1);
    PrivateKey unknownKey = simulation.getKeys().getBankKey(999);

    assertAuthenticationFails(
        client,
        client.createAuthentication(Role.ROLE_BANK, 0, unknownKey),
        ErrorCode.INVALID_SIGNATURE);
    assertAuthenticationFails(client, client.createBankAuthentication(999), ErrorCode.UNKNOWN_BANK);
    assertAuthenticationFails(
        client,
        client.createAuthentication(Role.ROLE_AUDITOR, 0, unknownKey),
        ErrorCode.UNKNOWN_KEY);
    assertAuthenticationFails(
        client,
        client.createAuthentication(Role.ROLE_OPERATOR, 0, unknownKey),
        ErrorCode.UNKNOWN_KEY);
    for (ClientFrame.Builder call : listBankCalls(transfer, position)) {
      assertThat(client.getErrorCode(call)).as("%s", call).isEqualTo(ErrorCode.UNAUTHENTICATED);
    }
  }

  @Test
  void rejectsSignatureForAnotherSessionAndNamesAnotherNetwork() {
    FrameClient client = connect(HOME, 1);

    assertAuthenticationFails(
        client, bank.createBankAuthentication(0), ErrorCode.INVALID_SIGNATURE);
    assertAuthenticationFails(
        client,
        client.createBankAuthentication(0).setNetworkId(FrameBytes.encode(Hash.ZERO)),
        ErrorCode.WRONG_NETWORK);
  }

  @Test
  void payeeReadsOnlySettledTransfersAndAuditorReadsAll() {
    long settled = settleTransfer(createTransfer(REMOTE_BANK, 5));
    long failed = settleTransfer(createTransfer(REMOTE_BANK, SimulatedBanks.CREDIT_LIMIT));
    PrivateKey auditorKey = simulation.getKeys().getAuditorKey();
    executeOperation(
        Scope.NETWORK,
        new RegistryOperation.AddAuditor(FastSignatureScheme.INSTANCE.derivePublicKey(auditorKey)));
    FrameClient payee = connect(REMOTE, 0).authenticateBank(REMOTE_BANK);
    FrameClient auditor = connect(REMOTE, 0);
    auditor.authenticate(auditor.createAuthentication(Role.ROLE_AUDITOR, 0, auditorKey));

    assertThat(payee.verifyEntries(payee.makeCall(Calls.getEntries(settled, 100)).getEntries()))
        .containsOnlyKeys(settled);
    assertThat(payee.getErrorCode(Calls.getEntries(failed, 1)))
        .isEqualTo(ErrorCode.PERMISSION_DENIED);
    assertThat(auditor.verifyEntries(auditor.makeCall(Calls.getEntries(0, 100)).getEntries()))
        .hasSize((int) simulation.getNewestLedger().getSize());
  }

  @Test
  void checkOfACreditLimitRevealsNoDebt() {
    settleTransfer(createTransfer(1, 50));
    FrameClient operator = connect(HOME, 1).authenticateOperator();
    List<Operation> change = List.of(new RegistryOperation.SetCreditLimit(0, 49));

    assertThat(operator.makeCall(createCommandCall(change, true)).hasAcknowledgement()).isTrue();
    assertThat(
            operator
                .verifyEntries(operator.makeCall(createCommandCall(change, false)).getEntries())
                .values())
        .singleElement()
        .matches(entry -> ((CommandEntry) entry).result() == ResultCode.CREDIT_LIMIT_BELOW_DEBT);
  }

  @Test
  void checkOfAClosureRevealsNoBalance() {
    settleTransfer(createTransfer(1, 50));
    FrameClient operator = connect(HOME, 1).authenticateOperator();
    List<Operation> closure =
        List.of(new RegistryOperation.SetAccountState(1, AccountState.CLOSED));

    assertThat(operator.makeCall(createCommandCall(closure, true)).hasAcknowledgement()).isTrue();
    assertThat(
            operator
                .verifyEntries(operator.makeCall(createCommandCall(closure, false)).getEntries())
                .values())
        .singleElement()
        .matches(entry -> ((CommandEntry) entry).result() == ResultCode.ACCOUNT_NOT_EMPTY);
  }

  @Test
  void groupLookupAnswersAlikeForAUsedAndAnUnusedIdOfAnotherBank() {
    Transfer transfer = createTransfer(1, 5);
    long position = settleTransfer(transfer);
    FrameClient otherBank = connect(REMOTE, 1).authenticateBank(REMOTE_BANK);

    for (UUID id : List.of(transfer.id(), new UUID(7, 7))) {
      for (long ledgerSize : List.of(position, position + 1)) {
        FindSettlement.Builder lookup =
            FindSettlement.newBuilder()
                .setQuery(FrameBytes.encode(new SettlementQuery.GroupEntry(0, id, Hash.ZERO, 0)))
                .setLedgerSize(ledgerSize);
        ServerFrame answer = otherBank.makeCall(ClientFrame.newBuilder().setFindSettlement(lookup));

        assertThat(
                otherBank
                    .verifyStatement(answer.getStatement(), SettlementStatement::decode)
                    .position())
            .as("id=%s ledgerSize=%d", id, ledgerSize)
            .isEqualTo(SettlementStatement.EXPIRED);
      }
    }
  }

  @Test
  void refusesAMembersKeyForABankOrAnAuditor() {
    PublicKey key = simulation.getReplicas(REMOTE).getFirst().getMember().identityKey();
    FrameClient operator = connect(HOME, 1).authenticateOperator();

    for (Operation operation :
        List.of(
            new RegistryOperation.AdmitBank(77, "bank", HOME, key),
            new RegistryOperation.AddBankKey(0, key),
            new RegistryOperation.AddAuditor(key))) {
      assertThat(
              operator
                  .makeCall(createCommandCall(List.of(operation), false))
                  .getFailure()
                  .getResultCode())
          .isEqualTo(ResultCode.KEY_IN_USE.getNumber());
    }
  }

  @Test
  void readThatWaitsLosesTheRightsOfAKeyThatIsRevokedMeanwhile() {
    long size = settleTransfer(createTransfer(1, 5)) + 1;
    FrameClient shared = connect(HOME, 1).authenticateBank(0).authenticateBank(1);
    ClientFrame.Builder read =
        ClientFrame.newBuilder()
            .setGetBalances(
                GetBalances.newBuilder().addAccountIds(0).addAccountIds(1).setLedgerSize(size + 2));
    // Consecutive call IDs are charged to different principals.
    List<Long> callIds = List.of(shared.startCall(read), shared.startCall(read));

    executeOperation(Scope.NETWORK, new RegistryOperation.RevokeBankKey(1, 0));
    settleTransfer(createTransfer(1, 7));

    assertThat(
            callIds.stream()
                .map(shared::awaitAnswer)
                .filter(ServerFrame::hasStatement)
                .flatMap(
                    answer ->
                        shared
                            .verifyStatement(answer.getStatement(), BalanceList::decode)
                            .balances()
                            .stream()))
        .extracting(BalanceStatement::accountId)
        .containsExactly(0L);
  }

  @Test
  void revocationEndsOpenSessionsAccessAndFeed() {
    FrameClient payee = connect(REMOTE, 0).authenticateBank(REMOTE_BANK);
    long feed = payee.startCall(Calls.subscribeToFeed(REMOTE_BANK));

    executeOperation(Scope.NETWORK, new RegistryOperation.RevokeBankKey(REMOTE_BANK, 0));
    long position = settleTransfer(createTransfer(REMOTE_BANK, 5));

    assertThat(payee.awaitAnswer(feed).getFailure().getCode()).isEqualTo(ErrorCode.KEY_REVOKED);
    assertThat(payee.listFrames(ServerFrame::hasFeed)).isEmpty();
    assertThat(payee.getErrorCode(Calls.getEntries(position, 1)))
        .isEqualTo(ErrorCode.UNAUTHENTICATED);
    assertAuthenticationFails(
        payee, payee.createBankAuthentication(REMOTE_BANK), ErrorCode.KEY_REVOKED);
  }

  /** Returns every call that could reveal {@code transfer} or the balance of its payer. */
  private List<ClientFrame.Builder> listBankCalls(Transfer transfer, long position) {
    return List.of(
        Calls.getEntries(position, 1),
        Calls.getBalance(0, position + 1),
        Calls.findTransfer(0, transfer.id(), 0),
        Calls.getLinkedEntries(read -> read.setAccountId(0)),
        Calls.getLinkedEntries(read -> read.setBankId(0)),
        Calls.scanFeed(0, position, 1),
        Calls.subscribeToFeed(0),
        bank.createSubmit(0, bank.getChainTimeMillis() + 5_000, List.of(transfer)));
  }

  private static void assertAuthenticationFails(
      FrameClient client, Authenticate.Builder authentication, ErrorCode expected) {
    assertThat(client.getErrorCode(ClientFrame.newBuilder().setAuthenticate(authentication)))
        .isEqualTo(expected);
  }
}
