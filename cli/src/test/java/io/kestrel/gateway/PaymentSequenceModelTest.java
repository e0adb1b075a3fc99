package io.kestrel.gateway;

import static io.kestrel.gateway.IsoMessages.listValues;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.BankNetwork;
import io.kestrel.cli.CommandResult;
import io.kestrel.client.BankClient;
import io.kestrel.client.ClientSettings;
import io.kestrel.client.PaymentKeys;
import io.kestrel.client.RegionConnection;
import io.kestrel.command.profile.ClientProfile;
import io.kestrel.gateway.ModelMachine.Interface;
import io.kestrel.gateway.ModelPayment.Answer;
import io.kestrel.gateway.ModelPayment.Form;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.directory.AgentId;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.support.Json;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/**
 * Sends one payment at a time through a random sequence of interfaces, spellings, added IDs,
 * cancellations, outages and changes of the directory, against real replicas. It must be paid at
 * most once, to a bank that a submission named, and no two final answers may contradict each other.
 * {@link PaymentIdentityModelTest} has the concurrent calls and the crashes.
 */
@Timeout(1200)
class PaymentSequenceModelTest {
  private static final int SEED = Integer.getInteger("kestrel.sequence.seed", 1);
  private static final int PAYMENT_COUNT = Integer.getInteger("kestrel.sequence.count", 24);
  private static final int STEP_COUNT = 10;
  private static final int MAX_ATTEMPT_COUNT = 10;
  private static final int UNLISTED = 0;
  private static final List<Integer> PAYEE_BANK_IDS = List.of(2, 3);
  private static final Duration OUTAGE_DURATION = Duration.ofSeconds(2);

  /** A gateway may route by a directory that was replaced this long ago. */
  private static final Duration DIRECTORY_MAX_AGE = Duration.ofSeconds(5);

  private enum Step {
    MESSAGE,
    TRANSFER,
    CANCELLATION,
    LOOKUP,
    STATUS_REQUEST,
    MATCH,
    TX_ID_AS_ID,
    TX_ID_AS_UUID,
    DIRECTORY_CHANGE,
    OUTAGE
  }

  private static final List<Step> WEIGHTED_STEPS =
      List.of(
          Step.MESSAGE,
          Step.MESSAGE,
          Step.MESSAGE,
          Step.MESSAGE,
          Step.TRANSFER,
          Step.TRANSFER,
          Step.CANCELLATION,
          Step.LOOKUP,
          Step.LOOKUP,
          Step.STATUS_REQUEST,
          Step.MATCH,
          Step.MATCH,
          Step.TX_ID_AS_ID,
          Step.TX_ID_AS_UUID,
          Step.TX_ID_AS_UUID,
          Step.DIRECTORY_CHANGE,
          Step.DIRECTORY_CHANGE,
          Step.OUTAGE);

  private static final List<UuidSpelling> UUID_FORMS =
      List.of(
          UuidSpelling.JSON_ID,
          UuidSpelling.COMMAND_ID_WITHOUT_HYPHENS,
          UuidSpelling.SDK_ID_WITH_SPELLINGS);

  private record Listing(int bankId, long endNanos) {}

  private final Random random = Random.from(new SplittableRandom(SEED));
  private KeyPolicy keyPolicy;
  private BankNetwork network;
  private ModelMachine payer;
  private List<ModelMachine> payees;
  private ExecutorService executor;

  @ParameterizedTest
  @EnumSource(KeyPolicy.class)
  void paysAtMostOnceToTheNamedBankWithConsistentAnswers(KeyPolicy policy, @TempDir Path directory)
      throws Exception {
    keyPolicy = policy;
    try (BankNetwork bankNetwork =
        new BankNetwork(directory, Collections.nCopies(3, BankNetwork.FIRST_REGION))) {
      network = bankNetwork;
      if (policy == KeyPolicy.UETR_ONLY) {
        assertThat(network.runAsBank(1, "bank", "migrate", "--uetr-only").exitCode()).isZero();
      }
      network.executeCommand(List.of(createEntry(1, List.of("AAAADEF0"))));
      try (ModelMachine first = new ModelMachine(network.getProfileFile(1), "payer", policy);
          ModelMachine second = new ModelMachine(network.getProfileFile(2), "payee-2");
          ModelMachine third = new ModelMachine(network.getProfileFile(3), "payee-3");
          ExecutorService callExecutor = Executors.newSingleThreadExecutor()) {
        payer = first;
        payees = List.of(second, third);
        executor = callExecutor;
        runSequences();
      }
    }
  }

  /** Runs each ordered pair of spellings, and then repeats the first. */
  @Test
  void paysAUuidOnceInEveryPairOfSpellings(@TempDir Path directory) throws Exception {
    try (BankNetwork bankNetwork =
            new BankNetwork(directory, Collections.nCopies(2, BankNetwork.FIRST_REGION));
        ModelMachine machine = new ModelMachine(bankNetwork.getProfileFile(1), "payer")) {
      Map<String, String> pairsByAmount = new HashMap<>();
      List<Callable<Object>> pairs = new ArrayList<>();
      for (UuidSpelling first : UuidSpelling.values()) {
        for (UuidSpelling second : UuidSpelling.values()) {
          // Only a look-up finds a released TxId, and a released client makes none.
          if (!second.isReleased() && (second.looksUpSpellings() || !first.isReleased())) {
            ModelPayment payment = new ModelPayment(pairs.size() + 1, random);
            UUID uuid = new ModelPayment(0, random).uuid;
            pairsByAmount.put(
                BigDecimal.valueOf(payment.invoiceNumber, 2).toPlainString(),
                first + ", then " + second);
            pairs.add(
                () -> {
                  runPair(machine, payment, uuid, first, second);
                  return null;
                });
          }
        }
      }
      try (ExecutorService pairExecutor = Executors.newFixedThreadPool(4)) {
        for (Future<Object> result : pairExecutor.invokeAll(pairs)) {
          result.get();
        }
      }
      assertThat(readFeed(bankNetwork))
          .filteredOn(entry -> entry.path("result").asString("").equals("ok"))
          .map(entry -> pairsByAmount.get(entry.path("amount").asString()))
          .containsExactlyInAnyOrderElementsOf(pairsByAmount.values());
    }
  }

  /** Release 0.5.0 paid each spelling, so each is a payment of its own. */
  @Test
  void keepsBothPaymentsOfAUuidThatWasPaidTwice(@TempDir Path directory) throws Exception {
    try (BankNetwork bankNetwork =
            new BankNetwork(directory, Collections.nCopies(2, BankNetwork.FIRST_REGION));
        ModelMachine machine = new ModelMachine(bankNetwork.getProfileFile(1), "payer")) {
      ModelPayment txIdPayment = new ModelPayment(1, random);
      ModelPayment uuidPayment = new ModelPayment(2, random);
      UUID uuid = new ModelPayment(0, random).uuid;
      repeatWhileOpen(
          () -> UuidSpelling.RELEASED_TX_ID.submitUuid(machine, txIdPayment, uuid, 200));
      repeatWhileOpen(() -> UuidSpelling.SDK_ID.submitUuid(machine, uuidPayment, uuid, 200));

      for (UuidSpelling resend : List.of(UuidSpelling.FILE_TX_ID, UuidSpelling.SDK_TX_ID)) {
        assertThat(repeatWhileOpen(() -> resend.submitUuid(machine, txIdPayment, uuid, 200)))
            .isEqualTo(Answer.PAID);
      }
      for (UuidSpelling resend : List.of(UuidSpelling.CSV_ID, UuidSpelling.JSON_ID)) {
        assertThat(repeatWhileOpen(() -> resend.submitUuid(machine, uuidPayment, uuid, 200)))
            .isEqualTo(Answer.PAID);
      }
      assertThat(readFeed(bankNetwork))
          .filteredOn(entry -> entry.path("result").asString("").equals("ok"))
          .hasSize(2);
    }
  }

  @Test
  @ExpectedToFail(value = "See journal/uuid-spellings.md.", withExceptions = AssertionError.class)
  void submissionWithoutALookupDoesNotPayAReleasedTxIdAgain(@TempDir Path directory)
      throws Exception {
    try (BankNetwork bankNetwork =
            new BankNetwork(directory, Collections.nCopies(2, BankNetwork.FIRST_REGION));
        ModelMachine machine = new ModelMachine(bankNetwork.getProfileFile(1), "payer")) {
      runPair(
          machine,
          new ModelPayment(1, random),
          UUID.randomUUID(),
          UuidSpelling.RELEASED_TX_ID,
          UuidSpelling.SDK_ID);

      assertThat(readFeed(bankNetwork))
          .filteredOn(entry -> entry.path("result").asString("").equals("ok"))
          .hasSize(1);
    }
  }

  @Test
  @ExpectedToFail(value = "See journal/uuid-spellings.md.", withExceptions = AssertionError.class)
  void overlappingCallsWithThreeKeysPayOnce(@TempDir Path directory) throws Exception {
    try (BankNetwork bankNetwork =
        new BankNetwork(directory, Collections.nCopies(2, BankNetwork.FIRST_REGION))) {
      ClientProfile profile = ClientProfile.read(bankNetwork.getProfileFile(1));
      try (RegionConnection connection = profile.openConnection(ClientSettings.DEFAULT)) {
        BankClient bank = connection.openBank(1, 0, profile.readSigner());
        Transfer byUuid = new Transfer(UUID.randomUUID(), 100, 200, 1, "EUR", new byte[0]);
        String digits = byUuid.id().toString().replace("-", "");
        Transfer byTxId =
            byUuid
                .withId(UUID.randomUUID())
                .withAlternateId(PaymentKeys.deriveFromTransactionId(digits));

        CompletableFuture.allOf(
                bank.submitWithSpellings(byUuid, null), bank.submitWithSpellings(byTxId, digits))
            .join();
      }

      assertThat(readFeed(bankNetwork))
          .filteredOn(entry -> entry.path("result").asString("").equals("ok"))
          .hasSize(1);
    }
  }

  private static void runPair(
      ModelMachine machine,
      ModelPayment payment,
      UUID uuid,
      UuidSpelling first,
      UuidSpelling second)
      throws Exception {
    String pair = first + ", then " + second;
    Callable<Answer> submitFirst = () -> first.submitUuid(machine, payment, uuid, 200);
    assertThat(repeatWhileOpen(submitFirst)).as(pair).isEqualTo(Answer.PAID);
    assertThat(repeatWhileOpen(() -> machine.lookUpId(Interface.GATEWAY, uuid.toString())))
        .as(pair)
        .isEqualTo(Answer.PAID);
    assertThat(repeatWhileOpen(() -> second.submitUuid(machine, payment, uuid, 200)))
        .as(pair)
        .isEqualTo(first.hasOtherUetrThan(second) ? Answer.CONFLICT : Answer.PAID);
    assertThat(repeatWhileOpen(submitFirst)).as(pair).isEqualTo(Answer.PAID);
  }

  /** A call can reach its short timeout on a busy host, and its caller then repeats it. */
  private static Answer repeatWhileOpen(Callable<Answer> call) throws Exception {
    Answer answer = call.call();
    for (int count = 1; answer == Answer.OPEN && count < MAX_ATTEMPT_COUNT; count++) {
      answer = call.call();
    }
    return answer;
  }

  private static List<JsonNode> readFeed(BankNetwork bankNetwork) {
    CommandResult feed = bankNetwork.runAsBank(1, "feed", "--json", "--timeout=5m");
    assertThat(feed.exitCode()).as(feed.errorOutput()).isZero();
    return feed.output().lines().map(Json::parseLeniently).toList();
  }

  private void runSequences() throws Exception {
    List<Sequence> sequences = new ArrayList<>();
    for (int number = 1; number <= PAYMENT_COUNT; number++) {
      sequences.add(new Sequence(number));
      sequences.getLast().runSteps();
    }
    List<JsonNode> entries = readFeed(network);
    Set<Answer> answers = EnumSet.noneOf(Answer.class);
    for (Sequence sequence : sequences) {
      sequence.checkAgainstFeed(entries);
      answers.addAll(sequence.payment.answers);
    }
    assertThat(answers).contains(Answer.PAID, Answer.NEVER_PAID, Answer.NOT_RECORDED);
  }

  private static RegistryOperation createEntry(int bankId, List<String> agents) {
    return new RegistryOperation.SetDirectoryEntry(
        bankId, agents.stream().map(AgentId::parse).toList(), List.of(100L * bankId));
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** The calls of one payment, whose amount in cents is its number. */
  private final class Sequence {
    final ModelPayment payment;
    final String transactionId;
    final String agent;

    /** The identifier that every call has until one with both gets a final answer. */
    final boolean startsWithUetr;

    final List<String> history = new ArrayList<>();
    final List<Listing> formerListings = new ArrayList<>();
    final Set<Integer> namedBankIds = new HashSet<>();
    final Set<String> positions = new HashSet<>();
    int listedBankId = UNLISTED;
    boolean hasOnlyMessages = true;

    Sequence(int number) {
      payment = new ModelPayment(number, random);
      String digits = "%016x%016x".formatted(random.nextLong(), random.nextLong());
      // A bank that keys on UETRs alone reuses a TxId.
      transactionId =
          random.nextBoolean()
              ? digits
              : keyPolicy == KeyPolicy.UETR_ONLY ? "REUSED" : payment.name;
      agent = "BANKDE" + Integer.toString(36 * 2 + number, 36).toUpperCase(Locale.ROOT);
      startsWithUetr = keyPolicy == KeyPolicy.UETR_ONLY || random.nextBoolean();
    }

    void runSteps() throws Exception {
      listAgent(drawElement(PAYEE_BANK_IDS));
      for (int count = 0; count < STEP_COUNT; count++) {
        runStep(drawElement(WEIGHTED_STEPS));
      }
      // No request is open afterwards, so the feed is final.
      while (!payment.isFinal() && !payment.answers.contains(Answer.CONFLICT)) {
        runStep(Step.CANCELLATION);
      }
    }

    private void runStep(Step step) throws Exception {
      switch (step) {
        case DIRECTORY_CHANGE -> listAgent(drawElement(List.of(UNLISTED, 2, 3)));
        case TX_ID_AS_ID -> submitTransactionIdAsId();
        case TX_ID_AS_UUID -> submitTransactionIdAsUuid(drawElement(UUID_FORMS));
        case OUTAGE -> {
          Callable<Answer> call =
              drawCall(
                  drawElement(
                      List.of(Step.MESSAGE, Step.TRANSFER, Step.CANCELLATION, Step.LOOKUP)));
          history.add("outage");
          setOutage(true);
          Future<Answer> answer = executor.submit(call);
          Thread.sleep(OUTAGE_DURATION);
          setOutage(false);
          answer.get();
        }
        default -> drawCall(step).call();
      }
    }

    private void setOutage(boolean isActive) {
      network.getReplicas().subList(0, 2).forEach(replica -> replica.setSuspended(isActive));
    }

    private void listAgent(int bankId) {
      // An agent must be free before another bank gets it.
      List<RegistryOperation> operations = new ArrayList<>();
      PAYEE_BANK_IDS.forEach(id -> operations.add(createEntry(id, List.of())));
      if (bankId != UNLISTED) {
        operations.add(createEntry(bankId, List.of(agent)));
      }
      network.executeCommand(operations);
      formerListings.add(new Listing(listedBankId, System.nanoTime()));
      listedBankId = bankId;
      history.add("list the agent for bank " + bankId);
    }

    /** Draws the same numbers whatever the earlier answers were. */
    private Callable<Answer> drawCall(Step step) {
      boolean hasBothIds = random.nextBoolean();
      boolean keepsUetr = random.nextBoolean();
      boolean hasUetr =
          hasBothIds
              || keyPolicy == KeyPolicy.UETR_ONLY
              || (payment.hasLinkedIds ? keepsUetr : startsWithUetr);
      String uetr = payment.uuid.toString();
      String spelling =
          drawElement(List.of(uetr, uetr.toUpperCase(Locale.ROOT), uetr.replace("-", "")));
      // A bank that keys on UETRs alone must cancel and look up a sole UUID with its hyphens.
      boolean needsHyphens = keyPolicy == KeyPolicy.UETR_ONLY && step != Step.TRANSFER;
      int bankId = drawElement(PAYEE_BANK_IDS);
      Form form =
          new Form(
              payment,
              hasUetr ? (needsHyphens ? uetr : spelling) : null,
              hasBothIds || !hasUetr ? transactionId : null,
              100L * (listedBankId == UNLISTED ? bankId : listedBankId),
              payment.invoiceNumber,
              "");
      Interface target = drawElement(List.of(Interface.values()));
      boolean isFile = random.nextBoolean();
      String name =
          "%s by %s isFile=%s id=%s TxId=%s"
              .formatted(step, target, isFile, form.id(), form.transactionId());
      return () -> {
        Answer answer = makeCall(step, form, target, isFile);
        history.add(name + ": " + answer);
        checkAnswer(step, form, answer);
        return answer;
      };
    }

    private Answer makeCall(Step step, Form form, Interface target, boolean isFile)
        throws IOException {
      boolean usesUetr = payment.hasLinkedIds ? form.id() != null : startsWithUetr;
      return switch (step) {
        case MESSAGE -> {
          namedBankIds.add(listedBankId);
          formerListings.stream()
              .filter(
                  listing ->
                      !isFile && System.nanoTime() - listing.endNanos < DIRECTORY_MAX_AGE.toNanos())
              .forEach(listing -> namedBankIds.add(listing.bankId));
          yield parseReport(payer.sendMessage(formatMessage(form), isFile, /* isMatch= */ false));
        }
        case TRANSFER -> {
          namedBankIds.add((int) form.payeeAccount() / 100);
          hasOnlyMessages = false;
          yield payer.sendForm(target, form, /* isCancellation= */ false);
        }
        case CANCELLATION -> payer.sendForm(target, form, /* isCancellation= */ true);
        case LOOKUP -> payer.lookUpId(target, usesUetr ? payment.uuid.toString() : transactionId);
        case STATUS_REQUEST -> {
          String request = IsoMessages.createMessage("pacs028", payment.uuid);
          yield parseReport(
              payer.sendMessage(
                  usesUetr
                      ? request
                      : request.replaceAll(
                          "<OrgnlUETR>.*", "<OrgnlTxId>" + transactionId + "</OrgnlTxId>"),
                  isFile,
                  /* isMatch= */ false));
        }
        default -> matchCredit(form, isFile);
      };
    }

    /** Returns the answer of the bank that has the credit, if one has. */
    private Answer matchCredit(Form form, boolean isFile) throws IOException {
      List<Answer> answers = new ArrayList<>();
      for (ModelMachine payee : payees) {
        answers.add(
            parseReport(payee.sendMessage(formatMessage(form), isFile, /* isMatch= */ true)));
      }
      assertThat(answers)
          .as(this::describeHistory)
          .filteredOn(Answer.PAID::equals)
          .hasSizeLessThan(2);
      if (answers.contains(Answer.PAID)) {
        return Answer.PAID;
      }
      // A payment without a message, or with a conflict on the way, has no match.
      boolean mustMatch =
          payment.answers.contains(Answer.PAID)
              && hasOnlyMessages
              && !payment.answers.contains(Answer.CONFLICT);
      return mustMatch && !answers.contains(Answer.OPEN) ? Answer.NOT_RECORDED : Answer.OPEN;
    }

    /** The TxId is the ID of a JSON call. It must give the payment's outcome, or an error. */
    private void submitTransactionIdAsId() throws IOException {
      if (!payment.hasLinkedIds) {
        return;
      }
      String body =
          "{'transfer_id':'%s','payer_account':100,'payee_account':200,'amount':'%s','currency':'EUR'}"
              .formatted(
                  transactionId,
                  new Form(payment, null, null, 0, payment.invoiceNumber, "").formatAmount());
      int status = payer.postBody("/v1/transfers", body.replace('\'', '"')).status();
      history.add("the TxId as transfer_id: " + status);
      if (status == 200) {
        payment.answers.add(Answer.PAID);
      }
    }

    /** The UUID of a hexadecimal TxId names the payment wherever that TxId does. */
    private void submitTransactionIdAsUuid(UuidSpelling spelling) throws IOException {
      UUID uuid = PaymentKeys.findUuid(transactionId);
      if (uuid == null
          || keyPolicy == KeyPolicy.UETR_ONLY
          || (startsWithUetr && !payment.hasLinkedIds)) {
        return;
      }
      int bankId = listedBankId == UNLISTED ? PAYEE_BANK_IDS.getFirst() : listedBankId;
      namedBankIds.add(bankId);
      hasOnlyMessages = false;
      Answer answer = spelling.submitUuid(payer, payment, uuid, 100L * bankId);
      history.add(spelling + ": " + answer);
      checkAnswer(Step.TX_ID_AS_UUID, new Form(payment, null, null, 0, 0, ""), answer);
    }

    private String formatMessage(Form form) throws IOException {
      return IsoMessages.createMessage("pacs008", payment.uuid)
          .replace("10.00", form.formatAmount())
          .replace("FFFFAUS0", agent)
          .replaceAll(
              "<UETR>.*",
              (form.transactionId() == null ? "" : "<TxId>" + transactionId + "</TxId>")
                  + (form.id() == null ? "" : "$0"));
    }

    /** A rejection without an entry states that no key is recorded. */
    private Answer parseReport(String report) {
      List<String> codes = listValues(report, "Cd");
      return switch (String.join("", listValues(report, "TxSts"))) {
        case "ACSC" -> {
          positions.addAll(listValues(report, "ClrSysRef"));
          yield Answer.PAID;
        }
        case "RJCT" ->
            codes.contains("AM05")
                ? Answer.CONFLICT
                : listValues(report, "ClrSysRef").isEmpty()
                    ? Answer.NOT_RECORDED
                    : Answer.NEVER_PAID;
        default -> codes.contains("NOOR") ? Answer.NOT_RECORDED : Answer.OPEN;
      };
    }

    private void checkAnswer(Step step, Form form, Answer answer) {
      assertThat(answer == Answer.NOT_RECORDED && payment.isFinal())
          .as(() -> "an absence after a final answer; " + describeHistory())
          .isFalse();
      assertThat(answer == Answer.CONFLICT && namedBankIds.size() < 2)
          .as(() -> "a conflict without another payee; " + describeHistory())
          .isFalse();
      payment.answers.add(answer);
      payment.hasLinkedIds |=
          EnumSet.of(Step.MESSAGE, Step.TRANSFER, Step.CANCELLATION).contains(step)
              && EnumSet.of(Answer.PAID, Answer.NEVER_PAID, Answer.CONFLICT).contains(answer)
              && form.id() != null
              && form.transactionId() != null;
    }

    void checkAgainstFeed(List<JsonNode> entries) {
      String amount = new Form(payment, null, null, 0, payment.invoiceNumber, "").formatAmount();
      List<JsonNode> settled =
          entries.stream()
              .filter(
                  entry ->
                      entry.path("result").asString("").equals("ok")
                          && entry.path("amount").asString("").equals(amount))
              .toList();
      assertThat(settled).as(this::describeHistory).hasSizeLessThan(2);
      assertThat(payment.answers)
          .as(this::describeHistory)
          .doesNotContain(settled.isEmpty() ? Answer.PAID : Answer.NEVER_PAID);
      for (JsonNode entry : settled) {
        assertThat(entry.path("payee_account").asInt() / 100)
            .as(this::describeHistory)
            .isIn(namedBankIds);
        assertThat(positions)
            .as(this::describeHistory)
            .isSubsetOf(entry.path("position").asString());
      }
    }

    private String describeHistory() {
      return "payment %d; replay with -Dkestrel.sequence.seed=%d%n%s"
          .formatted(payment.invoiceNumber, SEED, String.join("\n", history));
    }
  }
}
