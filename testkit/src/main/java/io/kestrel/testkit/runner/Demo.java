package io.kestrel.testkit.runner;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.FormatMethod;
import io.kestrel.client.BankClient;
import io.kestrel.client.ClientSettings;
import io.kestrel.client.GroupProposal;
import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.consensus.AgreementEngines;
import io.kestrel.protocol.command.RotationPolicy;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.transfer.Group;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.server.local.Polling;
import io.kestrel.server.local.PortReservations;
import io.kestrel.server.local.RunFailure;
import io.kestrel.testkit.agent.Observation;
import io.kestrel.testkit.fixture.CommandSigner;
import io.kestrel.testkit.network.ClientPool;
import io.kestrel.testkit.network.LocalNetwork;
import io.kestrel.testkit.network.LocalReplica;
import io.kestrel.testkit.network.NetworkPlan;
import io.kestrel.testkit.network.Operators;
import io.kestrel.testkit.network.Provisioner;
import io.kestrel.testkit.network.ReplicaPlan;
import io.kestrel.testkit.network.Tasks;
import io.kestrel.testkit.traffic.BankDirectory;
import java.io.Closeable;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A narrated tour on real processes. Every statement that it prints is checked first. */
public final class Demo {
  private static final List<String> REGIONS =
      List.of("frankfurt", "singapore", "lagos", "sao-paulo", "sydney");
  private static final int FRANKFURT = 0;
  private static final int SINGAPORE = 1;
  private static final int LAGOS = 2;
  private static final int MIN_REGION_COUNT = 3;
  private static final int CORES_PER_REGION = 2;
  private static final int REPLICAS_PER_REGION = 4;
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final Duration OUTAGE_SUBMIT_TIMEOUT = Duration.ofSeconds(2);
  private static final RotationPolicy ROTATION_POLICY =
      new RotationPolicy(20, TimeUnit.SECONDS.toMillis(5), RotationPolicy.NO_MAX_AGE, 1);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private final NetworkPlan plan;
  private final LocalNetwork network;
  private final ClientPool clients;
  private final Consumer<String> output;
  private final BankDirectory banks;
  private final CommandSigner signer;
  private final ReplicaPlan learner;
  private final List<ReplicaPlan> voters;
  private final List<BankClient> banksByRegion = new ArrayList<>();
  private final List<TransferReceipt> receipts = new ArrayList<>();

  private Demo(
      NetworkPlan plan, LocalNetwork network, ClientPool clients, Consumer<String> output) {
    this.plan = plan;
    this.network = network;
    this.clients = clients;
    this.output = output;
    banks = BankDirectory.createSample(plan.getRegions().size());
    signer = plan.getKeys().createCommandSigner(plan.getGenesis());
    learner = plan.planLearner(REGIONS.get(FRANKFURT));
    voters = new ArrayList<>(plan.getGenesisVoters());
  }

  /** Something that watches the tour's network, until it is closed. */
  public interface Observer {
    Closeable start(Genesis genesis, ClientPool clients) throws IOException;
  }

  /** Runs the tour and passes its lines to {@code output}, or throws {@link RunFailure}. */
  public static void runDemo(Consumer<String> output, Observer observer, FinalStep finalStep)
      throws IOException, InterruptedException {
    int coreCount = Runtime.getRuntime().availableProcessors();
    int regionCount = Math.clamp(coreCount / CORES_PER_REGION, MIN_REGION_COUNT, REGIONS.size());
    SequencedMap<String, Integer> replicaCounts = new LinkedHashMap<>();
    REGIONS.subList(0, regionCount).forEach(name -> replicaCounts.put(name, REPLICAS_PER_REGION));
    long seed = ThreadLocalRandom.current().nextLong();

    try (PortReservations ports = new PortReservations()) {
      NetworkPlan plan =
          new NetworkPlan(
              replicaCounts, seed, AgreementEngines.DEFAULT_NAME, (_, _) -> ports.reserveAddress());
      try (LocalNetwork network =
              new LocalNetwork(plan, Files.createTempDirectory("kestrel-"), null);
          ClientPool clients =
              new ClientPool(plan.getGenesis(), plan.getKeys(), ClientSettings.DEFAULT);
          var _ = observer.start(plan.getGenesis(), clients)) {
        Tasks.runWithin(
            "the demo",
            TIMEOUT,
            () -> new Demo(plan, network, clients, output).runSteps(finalStep));
      }
    }
    output.accept("\nAll processes have stopped, and their data is deleted.");
    output.accept("For a network of your own, run: kestrel dev up --directory sandbox");
  }

  private void runSteps(FinalStep finalStep) throws IOException, InterruptedException {
    startNetwork();
    settleTransfers();
    exchangeCurrencies();
    replaceLeader();
    loseRegion();
    compareLedgers();
    finalStep.runStep(plan, clients, signer, network.createScratchDirectory());
  }

  /** A step that needs modules above the test kit. The demo deletes {@code directory}. */
  public interface FinalStep {
    void runStep(NetworkPlan plan, ClientPool clients, CommandSigner signer, Path directory)
        throws IOException, InterruptedException;
  }

  private void startNetwork() throws IOException, InterruptedException {
    print(
        "1. Start %d replica processes in %s", voters.size(), String.join(", ", plan.getRegions()));
    network.createReplicas(plan.getReplicas());
    new ImpairmentPlanner(plan, new LinkedHashMap<>(), 1, 0)
        .impairReplicas(network, new NetworkState(voters));
    network.startReplicas(voters);
    network.awaitReadiness(voters, TIMEOUT);
    new Provisioner(banks, plan.getKeys(), signer).provisionAllAccounts(clients, plan.getRegions());
    for (int region = 0; region < banks.getRegionCount(); region++) {
      banksByRegion.add(clients.openBank(REGIONS.get(region), banks.getFirstBankId(region)));
    }
    print("   %d banks are funded. The delays between regions are emulated.", banks.getBankCount());
  }

  private void settleTransfers() throws InterruptedException {
    print("%n2. Settle transfers; each bank verifies its receipt itself");
    for (int region = 0; region < banks.getRegionCount(); region++) {
      settleTransfer(region, createTransfer(region));
    }
    TransferReceipt first = receipts.getFirst();
    BankClient bank = banksByRegion.get(FRANKFURT);
    Outcome retry = bank.submit(first.getTransfer()).join();
    require(
        retry instanceof Outcome.Saved(var again) && again.getPosition() == first.getPosition(),
        "a retry ended as " + retry + ", expected the original receipt");
    print(
        "   A retry of the first ID gets position %d again and moves no money.",
        first.getPosition());
    Genesis genesis = plan.getGenesis();
    bank.exportReceipt(first)
        .join()
        .verify(
            new SigningContext(Ed25519.INSTANCE, genesis.getNetworkId()),
            genesis.getConfigurations().get(FRANKFURT));
    print("   Its receipt verifies offline, with nothing but the genesis.");
  }

  private void exchangeCurrencies() throws InterruptedException {
    print("%n3. Exchange EUR for USD between frankfurt and singapore; both banks sign both legs");
    Instant expiry = Instant.now().plus(TIMEOUT);
    BankClient seller = banksByRegion.get(FRANKFURT);
    BankClient buyer = banksByRegion.get(SINGAPORE);
    for (long dollarCents : List.of(1_080_00L, 9_000_000_00L)) {
      List<Group.Leg> legs =
          List.of(createLeg(seller, buyer, 0, 1_000_00), createLeg(buyer, seller, 1, dollarCents));
      GroupProposal group =
          buyer.signGroup(seller.proposeGroup(UUID.randomUUID(), legs, expiry)).join();
      long euroAccount = legs.getFirst().payerAccount();
      long openingBalance = seller.getBalance(euroAccount).join().value().balance();
      TransferReceipt receipt = awaitReceipt(() -> seller.submitGroup(group));
      long paidAmount = openingBalance - seller.getBalance(euroAccount).join().value().balance();
      boolean isSettled = receipt.getResult() == ResultCode.GROUP_SETTLED;
      require(
          paidAmount == (isSettled ? legs.getFirst().amount() : 0),
          receipt + " moved amount=" + paidAmount);
      print(
          "   1000.00 EUR for %s USD: result %s, so %s",
          BigDecimal.valueOf(dollarCents, 2),
          receipt.getResult().getName(),
          isSettled ? "both legs settled" : "the EUR did not move either");
    }
  }

  private Group.Leg createLeg(BankClient payer, BankClient payee, int currencyIndex, long amount) {
    return new Group.Leg(
        banks.getAccountId(payer.getBankId(), currencyIndex, 0),
        banks.getAccountId(payee.getBankId(), currencyIndex, 0),
        amount,
        banks.getPopulation().currencies().get(currencyIndex),
        new byte[0]);
  }

  private void replaceLeader() throws IOException, InterruptedException {
    List<ReplicaPlan> candidates = List.copyOf(voters.subList(0, REPLICAS_PER_REGION));
    String leaderName = LeaderLocator.findLocalLeaderName(network.findReplicas(candidates));
    ReplicaPlan leader =
        candidates.stream()
            .filter(voter -> voter.getName().equals(leaderName))
            .findAny()
            .orElseThrow();
    print(
        "%n4. Kill %s, the leader; its region replaces it with a spare, without an operator",
        leaderName);
    network.startReplicas(List.of(learner));
    Operators operators = new Operators(plan, clients, signer);
    operators.approveSpares(List.of(learner), ROTATION_POLICY);
    print("   The operators have approved %s as a spare, and set a policy.", learner.getName());
    network.findReplicas(List.of(leader)).forEach(LocalReplica::kill);
    settleTransfer(FRANKFURT, createTransfer(FRANKFURT));
    Configuration configuration = operators.awaitVoter(learner, true);
    voters.set(voters.indexOf(leader), learner);
    print(
        "   A quorum has found %s unreachable. %s has synced and votes in epoch %d.",
        leaderName, learner.getName(), configuration.epoch());
    operators.awaitRelease(leader);
    print("   Enough voters store the history of %s, so its disk may be wiped.", leaderName);
    settleTransfer(FRANKFURT, createTransfer(FRANKFURT));
  }

  private void loseRegion() throws IOException, InterruptedException {
    String region = REGIONS.get(LAGOS);
    List<ReplicaPlan> lost = plan.getReplicas(region).subList(0, 2);
    print(
        "%n5. Kill %d of the %d replicas in %s, so that it has no quorum",
        lost.size(), REPLICAS_PER_REGION, region);
    network.findReplicas(lost).forEach(LocalReplica::kill);
    settleTransfer(FRANKFURT, createTransfer(FRANKFURT));
    settleTransfer(SINGAPORE, createTransfer(SINGAPORE));
    Transfer transfer = submitUntilRefused(LAGOS);

    print(
        "%n6. Restart them; they catch up by themselves, and the bank sends the same transfer"
            + " again");
    network.startReplicas(lost);
    network.awaitReadiness(lost, TIMEOUT);
    settleTransfer(LAGOS, transfer);
  }

  private void compareLedgers() throws InterruptedException {
    print("%n7. Compare the ledgers");
    List<LocalReplica> replicas = network.findReplicas(voters);
    require(
        Polling.waitUntil(() -> haveSameRoot(replicas), TIMEOUT), "the replicas' ledgers differ");
    Observation observation = requireNonNull(replicas.getFirst().findObservation());
    print(
        "   All %d voters hold the same %d entries, with the Merkle root",
        replicas.size(), observation.ledgerSize());
    print("     %s", observation.ledgerRoot());
    for (TransferReceipt receipt : receipts) {
      BankClient bank = banksByRegion.get(banks.getHomeRegionIndex(receipt.getBankId()));
      long position =
          bank.findTransfer(receipt.getTransfer().id())
              .join()
              .value()
              .map(TransferReceipt::getPosition)
              .orElse(-1L);
      require(position == receipt.getPosition(), receipt + " is now at position=" + position);
    }
    print("   All %d receipts are proved again under the current checkpoint.", receipts.size());
  }

  private Transfer createTransfer(int payerRegion) {
    int payeeRegion = (payerRegion + 1) % banks.getRegionCount();
    return new Transfer(
        UUID.randomUUID(),
        banks.getAccountId(banks.getFirstBankId(payerRegion), 0, 0),
        banks.getAccountId(banks.getFirstBankId(payeeRegion), 0, 0),
        ThreadLocalRandom.current().nextLong(10_000, 100_000),
        banks.getPopulation().currencies().getFirst(),
        new byte[0]);
  }

  private void settleTransfer(int region, Transfer transfer) throws InterruptedException {
    long startNanos = System.nanoTime();
    TransferReceipt receipt = awaitReceipt(() -> banksByRegion.get(region).submit(transfer));
    receipts.add(receipt);
    print(
        "   %-9s -> %-9s %s %s: saved at position %d, result %s, in %d ms",
        REGIONS.get(region),
        REGIONS.get(banks.getHomeRegionIndex(banks.getOwnerBankId(transfer.payeeAccount()))),
        BigDecimal.valueOf(transfer.amount(), 2),
        transfer.currency(),
        receipt.getPosition(),
        receipt.getResult().getName(),
        Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
  }

  /** Repeats {@code submission} until it has a receipt, as a bank would. */
  private static TransferReceipt awaitReceipt(Supplier<CompletableFuture<Outcome>> submission)
      throws InterruptedException {
    while (true) {
      if (submission.get().join() instanceof Outcome.Saved(var receipt)) {
        return receipt;
      }
      Thread.sleep(RETRY_DELAY);
    }
  }

  /** Returns a refused transfer. One that was sent before the outage was noticed stays unknown. */
  private Transfer submitUntilRefused(int region) {
    BankClient bank = banksByRegion.get(region).withTimeout(OUTAGE_SUBMIT_TIMEOUT);
    while (true) {
      Transfer transfer = createTransfer(region);
      Outcome outcome = bank.submit(transfer).join();
      if (outcome instanceof Outcome.Refused refusal) {
        print(
            "   A bank in %s is refused, so it knows that nothing was recorded:",
            REGIONS.get(region));
        print("     %s", refusal.detail());
        return transfer;
      }
      require(outcome instanceof Outcome.Unknown, "a write without a quorum ended as " + outcome);
      require(!Thread.currentThread().isInterrupted(), "no write was refused");
    }
  }

  private static boolean haveSameRoot(List<LocalReplica> replicas) {
    LocalNetwork.refreshObservations(replicas);
    Observation first = replicas.getFirst().findObservation();
    return first != null
        && replicas.stream()
            .allMatch(
                replica ->
                    replica.matchesObservation(
                        other -> other.ledgerRoot().equals(first.ledgerRoot())));
  }

  private static void require(boolean condition, String failureMessage) {
    if (!condition) {
      throw new RunFailure(failureMessage);
    }
  }

  @FormatMethod
  private void print(String format, Object... arguments) {
    output.accept(String.format(Locale.ROOT, format, arguments));
  }
}
