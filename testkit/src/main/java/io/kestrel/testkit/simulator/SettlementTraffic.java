package io.kestrel.testkit.simulator;

import io.kestrel.client.AccountStatement;
import io.kestrel.client.BankClient;
import io.kestrel.client.GroupProposal;
import io.kestrel.client.GroupStatus;
import io.kestrel.client.Outcome;
import io.kestrel.client.Signer;
import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.command.AccountState;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.Group;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKind;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Reservations, groups, returns and freezes through the real SDK, on two further accounts of each
 * simulated bank. It checks every receipt and read against {@link SettlementChecker}.
 */
public final class SettlementTraffic {
  private static final long FIRST_ACCOUNT = 1L << 50;
  private static final int MAX_ACCOUNT_COUNT = 1_000;
  private static final List<String> CURRENCIES = List.of("EUR", "SGD");
  private static final Duration SUBMISSION_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration OPENING_TIMEOUT = Duration.ofSeconds(30);

  /** Most calls pick one of this many latest entries, and so race with each other. */
  private static final int RECENT_COUNT = 3;

  private final Simulation simulation;
  private final SimulatedBanks banks;
  private final SettlementChecker checker;
  private final RandomGenerator random;
  private final Diagnostics diagnostics;
  private final int bankCount;
  private final List<TransferReceipt> reservations = new ArrayList<>();
  private final List<TransferReceipt> payments = new ArrayList<>();
  private final List<GroupProposal> groups = new ArrayList<>();
  private final List<GroupProposal> expiredGroups = new ArrayList<>();
  private final Map<Integer, BankClient> secondClientByBankId = new HashMap<>();
  private int openSubmissionCount;

  SettlementTraffic(Simulation simulation, SettlementChecker checker) {
    this.simulation = simulation;
    this.banks = simulation.getBanks();
    this.checker = checker;
    this.random = simulation.splitRandom();
    this.diagnostics = simulation.getLog().createDiagnostics("banks");
    this.bankCount = simulation.getGenesis().getClusters().size() * SimulatedBanks.BANKS_PER_REGION;
  }

  static long getAccount(int bankId, int currencyIndex) {
    return FIRST_ACCOUNT + (long) bankId * CURRENCIES.size() + currencyIndex;
  }

  /** Returns a payment of one minor unit between two banks' accounts. */
  public static Transfer createMinimalPayment(UUID id, int payerId, int payeeId) {
    return new Transfer(
        id, getAccount(payerId, 1), getAccount(payeeId, 1), 1, CURRENCIES.get(1), new byte[0]);
  }

  static int getOwnerId(long account) {
    return (int) ((account - FIRST_ACCOUNT) / CURRENCIES.size());
  }

  static boolean isOwnAccount(long account) {
    return account >= FIRST_ACCOUNT && account < FIRST_ACCOUNT + MAX_ACCOUNT_COUNT;
  }

  /** Runs the simulation until every voter has the accounts. */
  void openAccounts() {
    List<RegistryOperation> operations = new ArrayList<>();
    for (int bankId = 0; bankId < bankCount; bankId++) {
      for (int index = 0; index < CURRENCIES.size(); index++) {
        operations.add(
            new RegistryOperation.OpenAccounts(
                bankId,
                getAccount(bankId, index),
                1,
                CURRENCIES.get(index),
                SimulatedBanks.CREDIT_LIMIT));
      }
    }
    simulation.await(
        "the accounts are open",
        simulation.getOperator().submit(Scope.NETWORK, operations),
        OPENING_TIMEOUT);
    simulation.runUntilVotersAreCurrent(OPENING_TIMEOUT);
  }

  /** Counts each open reservation too, since the ledger must end it. */
  int getOpenSubmissionCount() {
    return openSubmissionCount + checker.getOpenReservationCount();
  }

  void makeRandomCall() {
    switch (random.nextInt(16)) {
      case 0, 1 -> submitPayment();
      case 2, 3, 4 -> submitReservation();
      case 5 -> pickRecent(reservations).ifPresent(this::answerReservation);
      case 6, 7 -> submitGroup();
      case 8, 9 -> pickRecent(payments).ifPresent(this::submitReturn);
      case 10 -> pickRecent(payments).ifPresent(this::readReturns);
      case 11 -> pickRecent(reservations).ifPresent(this::readReservation);
      case 12 -> pickRecent(groups).ifPresent(this::readGroup);
      case 13, 14 -> readStatement();
      default -> changeAccountState();
    }
  }

  void checkFinalState() {
    for (GroupProposal group : expiredGroups) {
      SimulationFailure.check(
          findGroupPosition(group)
              .map(this::getEntry)
              .filter(entry -> entry.result().isSuccess())
              .isEmpty(),
          "P3",
          "group id=%s settled after it was reported as expired",
          group.id());
    }
  }

  private void submitPayment() {
    Transfer payment = createPayment();

    checkOutcome(getOwner(payment.payerAccount()).submit(payment));
  }

  private void submitReservation() {
    Transfer payment = createPayment();
    checkOutcome(getOwner(payment.payerAccount()).createReservation(payment, drawDeadline()));
  }

  /** Sometimes the payer's bank answers, or the amount exceeds the reserved one. */
  private void answerReservation(TransferReceipt reservation) {
    Transfer reserved = reservation.getTransfer();
    BankClient bank =
        getOwner(random.nextInt(8) == 0 ? reserved.payerAccount() : reserved.payeeAccount());
    long amount =
        random.nextBoolean()
            ? reserved.amount()
            : 1 + random.nextLong(1 + reserved.amount() * 5 / 4);
    checkOutcome(
        random.nextInt(4) == 0
            ? bank.rejectReservation(createId(), reservation)
            : bank.commitReservation(createId(), reservation, amount));
  }

  /** Some groups lack a signature, and some are never submitted. */
  private void submitGroup() {
    List<Group.Leg> legs =
        Stream.generate(this::createPayment)
            .limit(1 + random.nextInt(6))
            .map(
                leg ->
                    new Group.Leg(
                        leg.payerAccount(),
                        leg.payeeAccount(),
                        leg.amount(),
                        leg.currency(),
                        leg.reference()))
            .toList();
    BankClient submitter = getOwner(drawAccount());
    GroupProposal proposal = submitter.proposeGroup(createId(), legs, drawDeadline());
    SigningContext signing = new SigningContext(FastSignatureScheme.INSTANCE, proposal.networkId());
    for (Group.Leg leg : legs) {
      int bankId = getOwnerId(leg.payerAccount());
      if (random.nextInt(20) > 0) {
        proposal = proposal.addSignature(signing, bankId, createSigner(bankId));
      }
    }
    groups.add(proposal);
    if (random.nextInt(6) > 0) {
      checkOutcome(submitter.submitGroup(proposal));
    }
  }

  /** A second process of the bank may return at the same time, or understate earlier returns. */
  private void submitReturn(TransferReceipt original) {
    Transfer paid = original.getTransfer();
    long amount = 1 + random.nextLong(paid.amount());
    checkOutcome(
        getOwner(paid.payeeAccount())
            .returnTransfer(createId(), original.getPosition(), amount, new byte[0]));
    if (random.nextBoolean()) {
      Transfer concurrent =
          new Transfer(
                  createId(),
                  paid.payeeAccount(),
                  paid.payerAccount(),
                  amount,
                  paid.currency(),
                  new byte[0])
              .withAction(
                  new Action.Return(
                      original.getPosition(),
                      paid.amount() * random.nextInt(1, 3),
                      random.nextInt(3),
                      0));
      var _ =
          secondClientByBankId
              .computeIfAbsent(getOwnerId(paid.payeeAccount()), this::openSecondClient)
              .submit(concurrent);
    }
  }

  private BankClient openSecondClient(int bankId) {
    return simulation
        .openConnection("second-client-" + bankId, bankId / SimulatedBanks.BANKS_PER_REGION)
        .openBank(bankId, 0, createSigner(bankId));
  }

  private void changeAccountState() {
    List<AccountState> states =
        List.of(
            AccountState.OPEN,
            AccountState.OPEN,
            AccountState.DEBITS_FROZEN,
            AccountState.CREDITS_FROZEN,
            AccountState.FROZEN);
    if (simulation.getOperator().isIdle()) {
      var _ =
          simulation
              .getOperator()
              .submit(
                  Scope.NETWORK,
                  List.of(
                      new RegistryOperation.SetAccountState(
                          getAccount(0, 0), states.get(random.nextInt(states.size())))));
    }
  }

  private void checkOutcome(CompletableFuture<Outcome> submission) {
    openSubmissionCount++;
    banks.checkOnCompletion(
        submission.handle((outcome, _) -> Optional.ofNullable(outcome)),
        result -> {
          openSubmissionCount--;
          switch (result.orElse(null)) {
            case Outcome.Saved(TransferReceipt receipt) -> recordReceipt(receipt);
            case Outcome.Refused _ -> {}
            case null -> {} // A read before a return failed, so nothing was sent.
            default ->
                throw new SimulationFailure("P1: a submission with a new ID ended as " + result);
          }
        });
  }

  private void recordReceipt(TransferReceipt receipt) {
    checkAnswer("the receipt", getEntry(receipt.getPosition()), receipt.getEntry());
    TransferKind kind = receipt.getTransfer().getKind();
    diagnostics.countEvent(kind.getName() + "_" + receipt.getResult().getName());
    if (receipt.getResult() == ResultCode.RESERVED) {
      reservations.add(receipt);
      for (int count = random.nextInt(3); count > 0; count--) {
        answerReservation(receipt);
      }
    } else if (receipt.getResult() == ResultCode.OK && kind != TransferKind.RETURN) {
      payments.add(receipt);
    }
  }

  private void readReservation(TransferReceipt reservation) {
    banks.checkOnCompletion(
        drawParty(reservation).getReservationStatus(reservation.getPosition()),
        answer -> {
          diagnostics.countEvent(
              "reservation_read_" + answer.value().getState().name().toLowerCase(Locale.ROOT));
          checkAnswer(
              "the reservation's end",
              checker.findEndPosition(reservation.getPosition(), answer.checkpoint().size()),
              answer.value().end().map(TransferReceipt::getPosition));
        });
  }

  private void readReturns(TransferReceipt original) {
    banks.checkOnCompletion(
        drawParty(original).getReturnStatus(original.getPosition()),
        answer ->
            checkAnswer(
                "the returned amount",
                checker.getReturnedAmount(original.getPosition(), answer.checkpoint().size()),
                answer.value().getReturnedAmount()));
  }

  private void readGroup(GroupProposal group) {
    banks.checkOnCompletion(
        getOwner(group.group().legs().getLast().payerAccount()).getGroupStatus(group),
        answer -> {
          diagnostics.countEvent(
              "group_read_" + answer.value().state().name().toLowerCase(Locale.ROOT));
          checkAnswer(
              "the group's entry",
              findGroupPosition(group).filter(position -> position < answer.checkpoint().size()),
              answer.value().receipt().map(TransferReceipt::getPosition));
          if (answer.value().state() == GroupStatus.State.EXPIRED) {
            expiredGroups.add(group);
          }
        });
  }

  private void readStatement() {
    long account = drawAccount();
    long endPosition = random.nextLong(simulation.getOrderChecker().getEntries().size() + 10L);
    banks.checkOnCompletion(
        getOwner(account).getStatement(account, endPosition, random.nextInt(4)),
        answer -> {
          AccountStatement statement = answer.value();
          checkAnswer(
              "the closing funds before position=%d of %s".formatted(endPosition, answer),
              checker.getFunds(account, Math.min(endPosition, answer.checkpoint().size())),
              new SettlementChecker.Funds(
                  statement.closingBalance(), statement.closingHeldAmount()));
          checkAnswer(
              "the opening funds",
              checker.getFunds(account, statement.getFirstPosition()),
              new SettlementChecker.Funds(
                  statement.openingBalance(), statement.openingHeldAmount()));
        });
  }

  private static <T> void checkAnswer(String name, T expected, T actual) {
    SimulationFailure.check(
        expected.equals(actual), "P3", "%s is %s, expected %s", name, actual, expected);
  }

  private Optional<Long> findGroupPosition(GroupProposal group) {
    List<Entry> entries = simulation.getOrderChecker().getEntries();
    return LongStream.range(0, entries.size())
        .filter(
            position ->
                entries.get((int) position) instanceof TransferEntry entry
                    && entry.transfer().id().equals(group.id()))
        .boxed()
        .findFirst();
  }

  private TransferEntry getEntry(long position) {
    return (TransferEntry) simulation.getOrderChecker().getEntries().get((int) position);
  }

  private Transfer createPayment() {
    int currencyIndex = random.nextInt(CURRENCIES.size());
    int payerId = random.nextInt(bankCount);
    int payeeId = (payerId + 1 + random.nextInt(bankCount - 1)) % bankCount;
    return new Transfer(
        createId(),
        getAccount(payerId, currencyIndex),
        getAccount(payeeId, currencyIndex),
        1 + random.nextLong(SimulatedBanks.CREDIT_LIMIT / 2),
        CURRENCIES.get(currencyIndex),
        new byte[random.nextInt(8)]);
  }

  private Instant drawDeadline() {
    return Instant.ofEpochMilli(
        SimulatedProcess.START_MILLIS
            + TimeUnit.NANOSECONDS.toMillis(simulation.getEvents().getNowNanos())
            + (250L << random.nextInt(6)));
  }

  private <T> Optional<T> pickRecent(List<T> values) {
    int count = random.nextInt(4) == 0 ? values.size() : Math.min(values.size(), RECENT_COUNT);
    return count == 0
        ? Optional.empty()
        : Optional.of(values.reversed().get(random.nextInt(count)));
  }

  private BankClient drawParty(TransferReceipt receipt) {
    Transfer transfer = receipt.getTransfer();
    return getOwner(random.nextBoolean() ? transfer.payerAccount() : transfer.payeeAccount());
  }

  private long drawAccount() {
    return getAccount(random.nextInt(bankCount), random.nextInt(CURRENCIES.size()));
  }

  private BankClient getOwner(long account) {
    return banks.getClient(getOwnerId(account)).withTimeout(SUBMISSION_TIMEOUT);
  }

  private Signer createSigner(int bankId) {
    return Signer.create(FastSignatureScheme.INSTANCE, simulation.getKeys().getBankKey(bankId));
  }

  private UUID createId() {
    return new UUID(random.nextLong(), random.nextLong());
  }
}
