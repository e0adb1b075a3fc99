package io.kestrel.testkit.simulator;

import io.kestrel.client.BankClient;
import io.kestrel.client.Outcome;
import io.kestrel.client.RegionConnection;
import io.kestrel.client.Signer;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.Verified;
import io.kestrel.ledger.Bank;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.transfer.Generations;
import io.kestrel.protocol.transfer.RequestHeader;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The banks of a simulation, each a real SDK client with one account. It checks what they are told
 * against the canonical ledger: P1 for receipts, P3 for reads, and P6 for refusals.
 */
public final class SimulatedBanks {
  /** Accounts start at 0 with this credit, so that some transfers fail for lack of funds. */
  static final long CREDIT_LIMIT = 1_000;

  public static final int BANKS_PER_REGION = 2;

  private static final String CURRENCY = "EUR";
  private static final Duration SUBMISSION_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration ADMISSION_TIMEOUT = Duration.ofSeconds(30);
  private static final double REPEAT_SHARE = 0.1;
  private static final double READ_SHARE = 0.1;

  private final Simulation simulation;
  private final EntryChecker entryChecker;
  private final FreshnessChecker freshnessChecker;
  private final RandomGenerator random;
  private final RefusalChecker refusalChecker = new RefusalChecker();
  private final List<BankClient> clients = new ArrayList<>();
  private final List<RegionConnection> connections = new ArrayList<>();
  private final Set<UUID> scriptedIds = new HashSet<>();
  private final List<Submission> submissions = new ArrayList<>();
  private final Map<BankClient, Long> verifiedSizeByClient = new HashMap<>();
  private int openSubmissionCount;
  private int trafficGeneration;
  private boolean mixesInSettlement;
  private @Nullable SettlementTraffic settlement;

  /** One call of {@link BankClient#submit}. */
  public record Submission(
      int bankId, Transfer transfer, long startNanos, CompletableFuture<Outcome> outcome) {
    TransferKey getKey() {
      return TransferKey.create(bankId, transfer.id());
    }
  }

  /** The traffic also repeats {@code recoveredSubmissions}, which an earlier network answered. */
  SimulatedBanks(
      Simulation simulation, EntryChecker entryChecker, List<Submission> recoveredSubmissions) {
    submissions.addAll(recoveredSubmissions);
    this.simulation = simulation;
    this.entryChecker = entryChecker;
    this.freshnessChecker =
        new FreshnessChecker(
            simulation.getLog().createDiagnostics("banks"),
            simulation.getOrderChecker().getEntries());
    this.random = simulation.splitRandom();
  }

  /** Returns the ID of the first bank of a genesis region. A bank's account has the bank's ID. */
  public static int getFirstBankId(int clusterId) {
    return clusterId * BANKS_PER_REGION;
  }

  public BankClient getClient(int bankId) {
    return clients.get(bankId);
  }

  public List<Submission> getSubmissions() {
    return Collections.unmodifiableList(submissions);
  }

  /** Returns how many calls the banks have sent again, to another voter. */
  public long countFailovers() {
    return connections.stream().mapToLong(opened -> opened.getStatistics().failoverCount()).sum();
  }

  long countRequests() {
    return connections.stream().mapToLong(opened -> opened.getStatistics().requestCount()).sum();
  }

  public int getOpenSubmissionCount() {
    return openSubmissionCount + (settlement == null ? 0 : settlement.getOpenSubmissionCount());
  }

  /** Returns a new transfer from {@code bankId} to another bank. */
  public Transfer createTransfer(int bankId) {
    int payee = (bankId + 1 + random.nextInt(clients.size() - 1)) % clients.size();
    UUID id = new UUID(random.nextLong(), random.nextLong());
    return new Transfer(
        id,
        bankId,
        payee,
        1 + random.nextLong(CREDIT_LIMIT / 2),
        CURRENCY,
        new byte[random.nextInt(8)]);
  }

  /** Submits {@code transfer}, and checks its outcome. */
  public CompletableFuture<Outcome> submit(int bankId, Transfer transfer) {
    return submitThrough(getClient(bankId), transfer);
  }

  CompletableFuture<Outcome> submitThrough(BankClient client, Transfer transfer) {
    int bankId = client.getBankId();
    entryChecker.recordSigned(transfer);
    CompletableFuture<Outcome> outcome = client.withTimeout(SUBMISSION_TIMEOUT).submit(transfer);
    Submission submission =
        new Submission(bankId, transfer, simulation.getEvents().getNowNanos(), outcome);
    submissions.add(submission);
    openSubmissionCount++;
    checkOnCompletion(
        outcome,
        result -> {
          openSubmissionCount--;
          checkOutcome(client, submission, result);
          refusalChecker.recordOutcome(client, submission.getKey(), result);
        });
    return outcome;
  }

  /** Submits a transfer with which the background traffic never conflicts, as that could win. */
  public CompletableFuture<Outcome> submitNew(int bankId) {
    Transfer transfer = createTransfer(bankId);
    scriptedIds.add(transfer.id());
    return submit(bankId, transfer);
  }

  /**
   * Runs until a bank of each of the genesis regions {@code clusterIds} has a receipt for a new
   * transfer, submitting another after each refusal. Returns the virtual time that it took.
   */
  public Duration awaitReceipts(List<Integer> clusterIds, Duration timeout) {
    Map<Integer, CompletableFuture<Outcome>> outcomes = new TreeMap<>();
    clusterIds.forEach(clusterId -> outcomes.put(clusterId, submitNew(getFirstBankId(clusterId))));
    return simulation.runUntil(
        "banks of clusterIds=" + clusterIds + " get a receipt",
        () -> {
          outcomes.replaceAll(
              (clusterId, outcome) ->
                  outcome.isDone() && outcome.join() instanceof Outcome.Refused
                      ? submitNew(getFirstBankId(clusterId))
                      : outcome);
          return outcomes.values().stream().allMatch(CompletableFuture::isDone);
        },
        timeout);
  }

  /** Adds a call of {@link SettlementTraffic} to each call of the traffic that starts later. */
  public void enableSettlementTraffic() {
    mixesInSettlement = true;
  }

  /** Sends transfers, retries, conflicts and reads from random banks until {@link #stopTraffic}. */
  public void startTraffic(double callsPerSecond) {
    if (mixesInSettlement && settlement == null) {
      settlement = new SettlementTraffic(simulation, entryChecker.getSettlementChecker());
      settlement.openAccounts();
    }
    scheduleCall(++trafficGeneration, callsPerSecond);
  }

  /** Adds to the running traffic a {@link RestartingClient} in each genesis region. */
  public void startRestartingClients() {
    int generation = trafficGeneration;
    for (int clusterId : simulation.getGenesis().getTopology().clusterIds()) {
      new RestartingClient(
              simulation, freshnessChecker, clusterId, () -> generation == trafficGeneration)
          .startProcess();
    }
  }

  public void stopTraffic() {
    trafficGeneration++;
  }

  /** Returns a header for the bank's first key, of the version that the newest ledger accepts. */
  public RequestHeader createHeader(
      int clusterId, int bankId, long expiryMillis, int transferCount) {
    Bank bank = simulation.getNewestLedger().findBank(bankId);
    Generations generations =
        bank == null ? Generations.INITIAL : bank.isMigrated() ? bank.getGenerations() : null;
    return new RequestHeader(clusterId, bankId, 0, expiryMillis, transferCount, generations);
  }

  /** Lets the checkers accept {@code transfer} from a client other than the SDK. */
  public void recordSigned(Transfer transfer) {
    entryChecker.recordSigned(transfer);
  }

  /** Returns the operations that admit a bank with one account, whose number is its ID. */
  List<RegistryOperation> createAdmission(int bankId, int clusterId) {
    PublicKey key =
        FastSignatureScheme.INSTANCE.derivePublicKey(simulation.getKeys().getBankKey(bankId));
    return List.of(
        new RegistryOperation.AdmitBank(bankId, "bank-" + bankId, clusterId, key),
        new RegistryOperation.OpenAccounts(bankId, bankId, 1, CURRENCY, CREDIT_LIMIT));
  }

  void admitBanks() {
    List<RegistryOperation> operations = new ArrayList<>();
    int regionCount = simulation.getGenesis().getClusters().size();
    int bankCount = regionCount * BANKS_PER_REGION;
    for (int bankId = 0; bankId < bankCount; bankId++) {
      operations.addAll(
          simulation.getGenesis().findRecovery() == null
              ? createAdmission(bankId, bankId / BANKS_PER_REGION)
              : List.of(new RegistryOperation.ResumeBank(bankId)));
    }
    CompletableFuture<ResultCode> result =
        simulation.getOperator().submit(Scope.NETWORK, operations);
    simulation.runUntil(
        "every replica knows the banks",
        () ->
            result.isDone()
                && simulation.getReplicas().stream()
                    .map(replica -> replica.getReplica().getLedger().findBank(0))
                    .allMatch(bank -> bank != null && !bank.suspended()),
        ADMISSION_TIMEOUT);
    for (int clusterId = 0; clusterId < regionCount; clusterId++) {
      RegionConnection connection = simulation.openConnection("banks-" + clusterId, clusterId);
      connections.add(connection);
      for (int bankId = getFirstBankId(clusterId);
          bankId < getFirstBankId(clusterId + 1);
          bankId++) {
        Signer signer =
            Signer.create(FastSignatureScheme.INSTANCE, simulation.getKeys().getBankKey(bankId));
        clients.add(connection.openBank(bankId, 0, signer));
      }
      simulation.await("the banks are connected", connection.awaitReady(), ADMISSION_TIMEOUT);
    }
  }

  void checkFinalState(List<SimulatedReplica> replicas) {
    if (settlement != null) {
      settlement.checkFinalState();
    }
    Set<TransferKey> notRefused = new HashSet<>();
    for (Submission submission : submissions) {
      if (!(submission.outcome().join() instanceof Outcome.Refused)) {
        notRefused.add(submission.getKey());
      }
    }
    for (Submission submission : submissions) {
      SimulationFailure.check(
          notRefused.contains(submission.getKey())
              || entryChecker.findPosition(submission.getKey()) == null,
          "P6",
          "%s is recorded, but all its submissions were refused",
          submission.transfer());
    }
    for (SimulatedReplica replica : replicas) {
      replica
          .getReplica()
          .getLedger()
          .forEachAccount(
              account ->
                  SimulationFailure.check(
                      account.balance() == entryChecker.getBalance(account.number()),
                      "P7",
                      "%s has %s, expected balance=%d",
                      replica.getName(),
                      account,
                      entryChecker.getBalance(account.number())));
    }
  }

  private void scheduleCall(int generation, double callsPerSecond) {
    long delayNanos = (long) (random.nextExponential() / callsPerSecond * 1e9);
    simulation
        .getEvents()
        .schedule(
            delayNanos,
            () -> {
              if (generation == trafficGeneration) {
                makeRandomCall();
                if (settlement != null) {
                  settlement.makeRandomCall();
                }
                scheduleCall(generation, callsPerSecond);
              }
            });
  }

  private void makeRandomCall() {
    double draw = random.nextDouble();
    int bankId = random.nextInt(clients.size());
    if (draw < READ_SHARE) {
      readBalance(bankId);
    } else if (draw < READ_SHARE + REPEAT_SHARE && !submissions.isEmpty()) {
      // Half of the repeats are of a recent transfer, which may still be on its way.
      int age =
          random.nextInt(
              random.nextBoolean() ? submissions.size() : Math.min(submissions.size(), 4));
      Submission earlier = submissions.get(submissions.size() - 1 - age);
      Transfer same = earlier.transfer();
      long amount =
          same.amount() + (random.nextInt(2) == 0 || scriptedIds.contains(same.id()) ? 0 : 1);
      var _ =
          submit(
              earlier.bankId(),
              new Transfer(
                  same.id(),
                  same.payerAccount(),
                  same.payeeAccount(),
                  amount,
                  CURRENCY,
                  same.reference()));
    } else {
      var _ = submit(bankId, createTransfer(bankId));
    }
  }

  private void readBalance(int bankId) {
    long minSize = verifiedSizeByClient.getOrDefault(getClient(bankId), 0L);
    Consumer<Verified<?>> checkFreshness = freshnessChecker.startRead(bankId / BANKS_PER_REGION);
    checkOnCompletion(
        getClient(bankId).getBalance(bankId),
        verified -> {
          Checkpoint checkpoint = verified.checkpoint();
          recordCheckpoint("P3", getClient(bankId), checkpoint);
          checkFreshness.accept(verified);
          SimulationFailure.check(
              checkpoint.size() >= minSize,
              "P3",
              "bankId=%d read size=%d after size=%d",
              bankId,
              checkpoint.size(),
              minSize);
          long expected = computeBalance(bankId, checkpoint.size());
          SimulationFailure.check(
              verified.value().balance() == expected,
              "P3",
              "bankId=%d read %s, expected balance=%d",
              bankId,
              verified,
              expected);
        });
  }

  private long computeBalance(long account, long size) {
    long balance = 0;
    for (Entry entry : simulation.getOrderChecker().getEntries().subList(0, (int) size)) {
      if (entry instanceof TransferEntry recorded && recorded.result() == ResultCode.OK) {
        Transfer transfer = recorded.transfer();
        balance +=
            transfer.payeeAccount() == account && !recorded.hasCreditCopy() ? transfer.amount() : 0;
        balance -=
            transfer.payerAccount() == account && !recorded.isCreditCopy() ? transfer.amount() : 0;
      }
    }
    return balance;
  }

  private void checkOutcome(BankClient client, Submission submission, Outcome outcome) {
    switch (outcome) {
      case Outcome.Saved saved -> checkReceipt(client, submission, saved.receipt(), true);
      case Outcome.Conflict conflict -> checkReceipt(client, submission, conflict.receipt(), false);
      case Outcome.Refused _ -> {}
      case Outcome.Unknown unknown ->
          throw new SimulationFailure("no outcome within " + SUBMISSION_TIMEOUT + ": " + unknown);
    }
    simulation
        .getLog()
        .createDiagnostics("banks")
        .countEvent("outcome_" + outcome.getClass().getSimpleName().toLowerCase(Locale.ROOT));
  }

  private void checkReceipt(
      BankClient client, Submission submission, TransferReceipt receipt, boolean sameContent) {
    recordCheckpoint("P1", client, receipt.getCheckpoint());
    freshnessChecker.recordReceipt(receipt);
    SimulationFailure.check(
        Objects.equals(entryChecker.findPosition(submission.getKey()), receipt.getPosition())
            && simulation.getOrderChecker().getEntries().get((int) receipt.getPosition())
                instanceof TransferEntry entry
            && entry.result() == receipt.getResult()
            && entry.transfer().equals(submission.transfer()) == sameContent,
        "P1",
        "the receipt of %s with position=%d does not match the ledger",
        submission.transfer(),
        receipt.getPosition());
  }

  private void recordCheckpoint(String promise, BankClient client, Checkpoint checkpoint) {
    simulation
        .getOrderChecker()
        .checkRoot(promise, "bankId=" + client.getBankId(), checkpoint.size(), checkpoint.root());
    verifiedSizeByClient.merge(client, checkpoint.size(), Math::max);
  }

  /** Runs {@code check} as an event of its own, since a future would swallow its failure. */
  <T> void checkOnCompletion(CompletableFuture<T> future, Consumer<T> check) {
    var _ =
        future.thenAccept(value -> simulation.getEvents().schedule(0, () -> check.accept(value)));
  }
}
