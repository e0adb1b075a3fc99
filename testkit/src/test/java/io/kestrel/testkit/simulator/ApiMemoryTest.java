package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.FindTransfers;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.crypto.PublicKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The limits in bytes, with entries and calls that are far larger than usual. */
final class ApiMemoryTest extends ApiScenario {
  @Test
  void feedScanOfLargeEntriesEndsAtItsByteLimit() {
    long firstPosition = settleTransfer(createTransfer(1, 1));
    for (int count = 0; count < 60; count++) {
      bank.awaitReceipts(bank.submit(0, Collections.nCopies(1_024, createTransfer(1, 1))), 1);
    }

    ServerFrame answer = bank.makeCall(Calls.scanFeed(0, firstPosition, 1_024));

    assertThat(answer.getSerializedSize()).isBetween(1 << 20, 1_400 << 10);
    assertThat(bank.verifyEntries(answer.getEntries())).containsKey(firstPosition);
  }

  @Test
  void readQuotaCountsTheParsedSizeOfACall() {
    bank.setWritable(false);
    IntStream.range(0, 5).forEach(_ -> bank.startCall(createLargeLookup(0)));

    assertThat(listFailureCodes(bank)).containsExactly(ErrorCode.QUOTA_EXCEEDED);
  }

  @Test
  void boundsTheUnansweredReadsOfAllPrincipalsAndStillServesASmallOne() {
    List<FrameClient> sessions = new ArrayList<>();
    for (int bankId = 100; bankId < 111; bankId++) {
      PublicKey key =
          FastSignatureScheme.INSTANCE.derivePublicKey(simulation.getKeys().getBankKey(bankId));
      executeOperation(Scope.NETWORK, new RegistryOperation.AdmitBank(bankId, "bank", HOME, key));
      FrameClient session = connect(HOME, 1).authenticateBank(bankId);
      session.setWritable(false);
      for (int count = 0; count < 4; count++) {
        session.startCall(createLargeLookup(bankId));
      }
      sessions.add(session);
    }

    assertThat(listFailureCodes(sessions.getFirst())).isEmpty();
    assertThat(listFailureCodes(sessions.getLast())).hasSize(4).containsOnly(ErrorCode.OVERLOADED);
    assertThat(bank.makeCall(Calls.getBalance(0, 0)).hasStatement()).isTrue();
    sessions.getFirst().disconnect();
    sessions.getLast().startCall(createLargeLookup(110));
    assertThat(listFailureCodes(sessions.getLast())).hasSize(4);
  }

  @Test
  void commandOfAClosedSessionReleasesItsQuota() {
    List<Operation> operations =
        Collections.nCopies(2_048, new RegistryOperation.SetCreditLimit(0, Long.MAX_VALUE));
    Command command =
        new Command(
            Scope.NETWORK,
            simulation.getNewestLedger().findOperatorState(Scope.NETWORK).nextSequence(),
            operations);
    SignedCommand signed =
        simulation.getKeys().createCommandSigner(simulation.getGenesis()).signCommand(command);
    for (int count = 0; count < 130; count++) {
      FrameClient operator = connect(HOME, 1).authenticateOperator();
      operator.startCall(Calls.submitCommand(signed, false));
      simulation.runFor(Duration.ofNanos(1));
      operator.disconnect();
    }

    assertThat(
            connect(HOME, 1)
                .authenticateOperator()
                .getErrorCode(Calls.submitCommand(signed, false)))
        .isEqualTo(ErrorCode.ERROR_CODE_UNSPECIFIED);
  }

  private static List<ErrorCode> listFailureCodes(FrameClient session) {
    return session.listFrames(ServerFrame::hasFailure).stream()
        .map(frame -> frame.getFailure().getCode())
        .toList();
  }

  /** Returns a call of 48 KB, which takes 880 KB once parsed. */
  private static ClientFrame.Builder createLargeLookup(int bankId) {
    return ClientFrame.newBuilder()
        .setFindTransfers(
            FindTransfers.newBuilder()
                .setBankId(bankId)
                .addAllTransferIds(Collections.nCopies(16_000, ByteString.copyFromUtf8("x"))));
  }
}
