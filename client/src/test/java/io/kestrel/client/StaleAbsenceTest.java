package io.kestrel.client;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.internal.session.Failures;
import io.kestrel.client.scripted.ScriptedNetwork;
import io.kestrel.client.scripted.ScriptedReplica;
import io.kestrel.protocol.api.Acknowledgement;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.FindTransfers;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.api.TransferStatuses;
import io.kestrel.protocol.receipt.AbsenceStatement;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two voters sign the absence of a recorded key: one lies, and one has not executed its entry. The
 * other two answer look-ups late.
 */
class StaleAbsenceTest extends ScriptedTestBase {
  private static final UUID ID = new UUID(-1, 1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void paymentUnderFormerKeyIsNotRepeated(boolean isMigrated) {
    if (isMigrated) {
      getHome().getVoters().forEach(ScriptedReplica::markBanksMigrated);
    }
    BankClient bank = openBank(createBuilder());
    long position = recordConcealed(requireNonNull(PaymentKeys.findFirstReleaseKey(ID)));

    TransferReceipt receipt =
        assertSaved(bank.submit(createTransfer(5).withId(ID)), Duration.ofSeconds(5));

    assertThat(receipt.getPosition()).isEqualTo(position);
  }

  @Test
  void unmigratedBankReadsCurrentHeadForEachSubmission() {
    BankClient bank = openBank(createBuilder());
    assertSaved(bank.submit(createTransfer(1).withId(new UUID(-1, 2))), Duration.ofSeconds(1));
    long position = recordConcealed(requireNonNull(PaymentKeys.findFirstReleaseKey(ID)));

    TransferReceipt receipt =
        assertSaved(bank.submit(createTransfer(5).withId(ID)), Duration.ofSeconds(5));

    assertThat(receipt.getPosition()).isEqualTo(position);
  }

  @Test
  void migratedBankNeedsNoFurtherCurrentRead() {
    getHome().getVoters().forEach(ScriptedReplica::markBanksMigrated);
    BankClient bank = openActiveBank();
    assertSaved(bank.submit(createTransfer(1).withId(new UUID(-1, 2))), Duration.ofSeconds(1));
    getHome()
        .getVoters()
        .forEach(
            voter ->
                voter.overrideCalls(
                    call -> call.hasConfirmProgress() ? createFailure(ErrorCode.BEHIND) : null));

    assertSaved(bank.submit(createTransfer(1).withId(ID)), Duration.ofSeconds(1));
  }

  @Test
  void suspendedBankGetsReceiptOfAnotherClientsPayment() {
    UUID id = new UUID(1, 1);
    long position = recordConcealed(id);
    Acknowledgement suspension =
        Acknowledgement.newBuilder()
            .setWriteRefusal(Failures.create(ErrorCode.BANK_SUSPENDED, "scripted"))
            .build();
    for (ScriptedReplica voter : getHome().getVoters()) {
      voter.filterOutput(
          frame ->
              frame.hasAcknowledgement()
                  ? frame.toBuilder().setAcknowledgement(suspension).build()
                  : frame);
    }

    TransferReceipt receipt =
        assertSaved(
            openBank(createBuilder()).submit(createTransfer(5).withId(id)), Duration.ofSeconds(5));

    assertThat(receipt.getPosition()).isEqualTo(position);
  }

  private long recordConcealed(UUID id) {
    long position = network.recordTransfer(BANK_ID, createTransfer(5).withId(id));
    List<ScriptedReplica> voters = getHome().getVoters();
    ScriptedReplica liar = voters.get(0);
    ScriptedReplica laggingVoter = voters.get(1);
    liar.overrideCalls(call -> call.hasFindTransfers() ? signAbsence(liar, call) : null);
    laggingVoter.overrideCalls(
        call -> {
          if (call.getMinSize() > position || call.hasConfirmProgress()) {
            return createFailure(ErrorCode.BEHIND);
          }
          return call.hasFindTransfers() ? signAbsence(laggingVoter, call) : null;
        });
    voters.subList(2, 4).forEach(voter -> voter.delayLookups(Duration.ofMillis(300)));
    return position;
  }

  private ServerFrame signAbsence(ScriptedReplica voter, ClientFrame call) {
    FindTransfers read = call.getFindTransfers();
    AbsenceStatement statement =
        new AbsenceStatement(
            0, 0, BANK_ID, read.getAbsentBeforeMillis(), ScriptedNetwork.decodeIds(read));
    return ServerFrame.newBuilder()
        .setTransferStatuses(
            TransferStatuses.newBuilder().setAbsence(voter.signStatement(statement)))
        .build();
  }
}
