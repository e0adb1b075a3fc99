package io.kestrel.paymentfiles;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Outcome;
import io.kestrel.paymentfiles.FollowUpProcessor.Step;
import io.kestrel.paymentfiles.iso20022.MessageKind;
import io.kestrel.paymentfiles.iso20022.MessageType;
import io.kestrel.paymentfiles.iso20022.TransactionStatus;
import io.kestrel.paymentfiles.iso20022.TransactionStatus.State;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.transfer.Transfer;
import java.io.IOException;
import java.io.StringWriter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What happens to transfers that get no final outcome. */
class PendingResultTest {
  private static final Outcome UNKNOWN = new Outcome.Unknown("timeout");
  private static final RowDetails NO_DETAILS = RowDetails.createForCsv(List.of(), List.of());
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(1);

  @Test
  void stopsSendingAfterTheFirstOne() throws IOException, InterruptedException {
    List<Instruction> sent = new ArrayList<>();
    try (InstructionSpool spool = createSpool(SubmissionWindow.MAX_OPEN_COUNT + 1)) {
      SubmissionWindow window =
          new SubmissionWindow(
              spool,
              EarlierPayments.NONE::planRows,
              instruction -> {
                sent.add(instruction);
                return CompletableFuture.completedFuture(UNKNOWN);
              },
              RETRY_TIMEOUT,
              new WindowLimit(() -> 0));

      for (int line = 1; line <= SubmissionWindow.MAX_OPEN_COUNT; line++) {
        assertThat(window.awaitNextAnswer())
            .isEqualTo(
                new SubmissionWindow.Answer(new RowPlan.Send(createInstruction(line)), UNKNOWN));
      }
      assertThat(window.awaitNextAnswer().outcome()).isNull();
      assertThat(sent).hasSize(SubmissionWindow.MAX_OPEN_COUNT);
    }
  }

  @Test
  void opensFewRowsWhileOutcomesAreSlow() throws IOException, InterruptedException {
    List<Instruction> sent = new ArrayList<>();
    try (InstructionSpool spool = createSpool(SubmissionWindow.MAX_OPEN_COUNT)) {
      SubmissionWindow window =
          new SubmissionWindow(
              spool,
              EarlierPayments.NONE::planRows,
              instruction -> {
                sent.add(instruction);
                return CompletableFuture.completedFuture(UNKNOWN);
              },
              RETRY_TIMEOUT,
              // The first 100 outcomes take no time, and each later one takes 2 s.
              new WindowLimit(
                  () -> Duration.ofSeconds(2L * Math.max(0, sent.size() - 100)).toNanos()));

      assertThat(window.awaitNextAnswer().outcome()).isEqualTo(UNKNOWN);
      assertThat(sent.size()).isEqualTo(WindowLimit.MIN_OPEN_COUNT);
    }
  }

  @Test
  void repeatsOnlyTransientRefusals() throws IOException, InterruptedException {
    Outcome permanent = new Outcome.Refused(ErrorCode.KEY_REVOKED, "");
    Deque<Outcome> outcomes =
        new ArrayDeque<>(List.of(new Outcome.Refused(ErrorCode.NO_QUORUM, ""), permanent, UNKNOWN));
    try (InstructionSpool spool = createSpool(1)) {
      SubmissionWindow window =
          new SubmissionWindow(
              spool,
              EarlierPayments.NONE::planRows,
              _ -> CompletableFuture.completedFuture(outcomes.remove()),
              RETRY_TIMEOUT,
              new WindowLimit(() -> 0));

      assertThat(window.awaitNextAnswer().outcome()).isEqualTo(permanent);
    }
  }

  @Test
  void neverReportsRefusalAsRejection() throws IOException {
    StringWriter text = new StringWriter();
    new MessageHeader(new MessageType(MessageKind.CUSTOMER_TRANSFER, 8), "M1")
        .createWriter(text)
        .writeResult(createResult(new Outcome.Refused(ErrorCode.NO_QUORUM, "<a>\u0001")));

    assertThat(text.toString()).contains("<TxSts>PDNG</TxSts>", "refused (no_quorum): &lt;a&gt;?");
  }

  @Test
  void keepsReplicasTextFromBecomingFormula() throws IOException {
    StringWriter text = new StringWriter();
    Instruction row =
        new Instruction(
            1, createInstruction(1).transfer(), new Identifiers.CsvRow("I1"), NO_DETAILS, 0);
    new CsvResultWriter(text, ",")
        .writeResult(InstructionResult.createPending(row, new Outcome.Unknown("size=1;=A1, @B2")));

    assertThat(text.toString()).contains("pending,\"unknown: size=1;'=A1,' @B2\"");
  }

  private static InstructionResult createResult(Outcome outcome) {
    return InstructionResult.createPending(createInstruction(1), outcome);
  }

  private static InstructionSpool createSpool(int instructionCount) throws IOException {
    InstructionSpool spool = new InstructionSpool();
    for (int line = 1; line <= instructionCount; line++) {
      Instruction instruction = createInstruction(line);
      spool.addInstruction(line, () -> instruction);
    }
    spool.startReading();
    return spool;
  }

  private static Instruction createInstruction(int line) {
    return new Instruction(
        line,
        new Transfer(new UUID(0, line), 1, 2, 1, "EUR", new byte[0]),
        new Identifiers.Transaction("I1", "E1", "", ""),
        NO_DETAILS,
        0);
  }

  @Test
  void runsNoFollowUpAfterOneWhoseOriginalIsUnknown() {
    TransactionStatus settled = TransactionStatus.createUnrecorded(State.SETTLED, "", "");
    Step step = new Step(7, () -> settled);
    Step pending = Step.createFinished(TransactionStatus.createUnrecorded(State.PENDING, "", ""));

    assertThat(FollowUpRun.blockStepsAfterPending(List.of(step, pending, step)))
        .extracting(result -> result.action().get().state())
        .containsExactly(State.SETTLED, State.PENDING, State.PENDING);
  }
}
