package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.BankNetwork;
import io.kestrel.cli.CommandResult;
import io.kestrel.gateway.ModelPayment.Answer;
import io.kestrel.gateway.ModelPayment.Form;
import io.kestrel.support.Json;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Sends the same payments through files, the gateway, the CLI and the SDK of two machines, against
 * real replicas. The seed chooses the calls and the faults, and the calls of a round run
 * concurrently.
 *
 * <p>The model takes the documented next step: it pays an invoice under new IDs once an answer says
 * that the earlier ones are never paid. It keeps resending those earlier ones too.
 */
@Timeout(1200)
class PaymentIdentityModelTest {
  private static final int SEED = Integer.getInteger("kestrel.identity.seed", 1);
  private static final int ROUND_COUNT = 60;
  private static final int CALLS_PER_ROUND = 4;

  private static final int RECENT_PAYMENT_COUNT = 4;

  private static final int FAULT_INTERVAL = 6;

  private enum Fault {
    OUTAGE,
    KILLED_FILE_RUN,
    KILLED_GATEWAY,
    NONE
  }

  /** {@code form} is null for a look-up. */
  private record Observation(String call, ModelPayment payment, Form form, Answer answer) {}

  private final Random random = Random.from(new SplittableRandom(SEED));
  private final List<ModelPayment> payments = new ArrayList<>();
  private final List<Observation> observations = new ArrayList<>();

  @TempDir private Path directory;
  private BankNetwork network;
  private List<ModelMachine> machines;
  private int invoiceCount;

  @Test
  void paysEachInvoiceOnceAndGivesOnlyTrueAnswers() throws Exception {
    try (BankNetwork bankNetwork =
            new BankNetwork(directory, Collections.nCopies(2, BankNetwork.FIRST_REGION));
        ModelMachine first = new ModelMachine(bankNetwork.getProfileFile(1), "first");
        ModelMachine second = new ModelMachine(bankNetwork.getProfileFile(1), "second");
        ExecutorService executor = Executors.newCachedThreadPool()) {
      network = bankNetwork;
      machines = List.of(first, second);
      for (int round = 0;
          round < ROUND_COUNT || !payments.stream().allMatch(ModelPayment::isFinal);
          round++) {
        if (round < ROUND_COUNT) {
          payments.add(new ModelPayment(++invoiceCount, random));
        }
        runRound(round, executor);
      }
      checkAgainstFeed();
    }
  }

  private void runRound(int round, ExecutorService executor) throws Exception {
    boolean isFinishing = round >= ROUND_COUNT;
    Fault fault =
        isFinishing || round % FAULT_INTERVAL != 4
            ? Fault.NONE
            : Fault.values()[round / FAULT_INTERVAL % 3];
    List<ModelPayment> candidates =
        isFinishing || fault != Fault.NONE
            ? payments.stream().filter(payment -> !payment.isFinal()).toList()
            : List.copyOf(
                payments.subList(
                    Math.max(0, payments.size() - RECENT_PAYMENT_COUNT), payments.size()));

    List<ModelPayment> finalPayments = payments.stream().filter(ModelPayment::isFinal).toList();
    if (fault == Fault.OUTAGE) {
      setOutage(true);
    }
    List<Future<List<Observation>>> calls = new ArrayList<>();
    for (int count = 0; count < CALLS_PER_ROUND; count++) {
      calls.add(executor.submit(drawCall(random.nextInt(8) == 0 ? payments : candidates)));
    }
    switch (fault) {
      case OUTAGE -> {
        // The outage ends once this call has returned, while others may be open.
        calls.add(executor.submit(createFileCall(drawElement(machines), candidates)));
        calls.getLast().get();
        setOutage(false);
      }
      case KILLED_FILE_RUN -> drawElement(machines).killFileRun(drawFile(candidates));
      case KILLED_GATEWAY -> drawElement(machines).killAndRestartGateway();
      case NONE -> {}
    }
    for (Future<List<Observation>> call : calls) {
      call.get().forEach(observation -> takeNextStep(observation, finalPayments));
    }
  }

  private void setOutage(boolean isActive) {
    network.getReplicas().subList(0, 2).forEach(replica -> replica.setSuspended(isActive));
  }

  private Callable<List<Observation>> drawCall(List<ModelPayment> candidates) {
    ModelMachine machine = drawElement(machines);
    ModelMachine.Interface target = drawElement(List.of(ModelMachine.Interface.values()));
    ModelPayment payment = drawElement(candidates);
    int choice = random.nextInt(10);
    if (choice < 3) {
      return createFileCall(machine, candidates);
    }
    if (choice < 6) {
      String id = payment.drawLookupId(random);
      return () ->
          List.of(
              new Observation(target + " get " + id, payment, null, machine.lookUpId(target, id)));
    }
    Form form = payment.drawForm(random);
    boolean isCancellation = choice == 6;
    String name = target + (isCancellation ? " cancel" : " submit");
    return () ->
        List.of(
            new Observation(name, payment, form, machine.sendForm(target, form, isCancellation)));
  }

  private Callable<List<Observation>> createFileCall(
      ModelMachine machine, List<ModelPayment> candidates) {
    List<Form> forms = drawFile(candidates);
    return () -> {
      List<Answer> answers = machine.submitFile(forms);
      return IntStream.range(0, forms.size())
          .mapToObj(
              index ->
                  new Observation(
                      "file", forms.get(index).payment(), forms.get(index), answers.get(index)))
          .toList();
    };
  }

  private List<Form> drawFile(List<ModelPayment> candidates) {
    boolean isMessage = drawElement(candidates).isTransaction();
    return candidates.reversed().stream()
        .filter(payment -> payment.isTransaction() == isMessage)
        .map(payment -> payment.drawForm(random))
        .toList();
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private void takeNextStep(Observation observation, List<ModelPayment> finalPayments) {
    ModelPayment payment = observation.payment;
    Answer answer = observation.answer;
    observations.add(observation);
    assertThat(answer == Answer.NOT_RECORDED && finalPayments.contains(payment))
        .as(() -> describeHistory("a certified absence after a final answer", payment))
        .isFalse();
    assertThat(answer == Answer.CONFLICT && !payment.isEdited)
        .as(() -> describeHistory("a conflict without an edit", payment))
        .isFalse();
    Form form = observation.form;
    payment.hasLinkedIds |=
        answer != Answer.OPEN && form != null && form.id() != null && form.transactionId() != null;
    if (payment.answers.add(answer) && answer == Answer.NEVER_PAID) {
      payments.add(new ModelPayment(payment.invoiceNumber, random));
    }
  }

  private void checkAgainstFeed() {
    CommandResult feed = network.runAsBank(1, "feed", "--json", "--timeout=5m");
    assertThat(feed.exitCode()).as(feed.errorOutput()).isZero();
    List<JsonNode> settledEntries =
        feed.output()
            .lines()
            .map(Json::parseLeniently)
            .filter(entry -> entry.path("result").stringValue().equals("ok"))
            .toList();
    assertThat(
            settledEntries.stream()
                .map(
                    entry ->
                        new BigDecimal(entry.path("amount").stringValue())
                                .unscaledValue()
                                .intValue()
                            % ModelPayment.EDIT_CENTS))
        .as("the paid invoices; replay with -Dkestrel.identity.seed=%d", SEED)
        .containsExactlyInAnyOrderElementsOf(
            IntStream.rangeClosed(1, invoiceCount).boxed().toList());
    for (ModelPayment payment : payments) {
      boolean isPaid =
          settledEntries.stream()
              .anyMatch(
                  entry ->
                      payment.hasKey(UUID.fromString(entry.path("transfer_id").stringValue())));
      assertThat(payment.answers)
          .as(() -> describeHistory("the answers", payment))
          .doesNotContain(isPaid ? Answer.NEVER_PAID : Answer.PAID);
    }
    assertThat(observations)
        .extracting(Observation::answer)
        .contains(Answer.PAID, Answer.NEVER_PAID, Answer.CONFLICT, Answer.OPEN);
  }

  private String describeHistory(String subject, ModelPayment payment) {
    return observations.stream()
        .filter(observation -> observation.payment.equals(payment))
        .map(observation -> observation.call + " " + observation.form + ": " + observation.answer)
        .collect(
            Collectors.joining(
                "\n",
                "%s of %s; replay with -Dkestrel.identity.seed=%d%n"
                    .formatted(subject, payment, SEED),
                ""));
  }
}
