package io.kestrel.testkit.simulator;

import io.kestrel.client.KestrelException;
import io.kestrel.client.OperatorClient;
import io.kestrel.client.Signer;
import io.kestrel.client.admin.ChangeAssessor;
import io.kestrel.client.admin.ChangeProgress;
import io.kestrel.protocol.command.ActivateRules;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.MemberOperation;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegionOperation;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.RulesReport;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.entry.CommandEntry;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TopologyEntry;
import io.kestrel.protocol.genesis.OperatorSet;
import io.kestrel.protocol.genesis.Recovery;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.testkit.fixture.CommandSigner;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Submits operators' commands through the SDK, one at a time per scope, until each has an entry.
 */
public final class SimulatedOperator {
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(4);
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int MAX_ATTEMPT_COUNT_DIFFERENCE = 3;

  private final Simulation simulation;
  private final CommandSigner signer;
  private final Diagnostics diagnostics;
  private final Map<Integer, OperatorClient> clientByClusterId = new HashMap<>();
  private final Map<Scope, CompletableFuture<?>> lastCommandByScope = new HashMap<>();
  private final IdentityHashMap<CompletableFuture<ResultCode>, List<Integer>>
      attemptCountsByResult = new IdentityHashMap<>();
  private boolean allowsIncompleteHistory;
  private OptionalInt fixedClusterId = OptionalInt.empty();

  SimulatedOperator(Simulation simulation) {
    this.simulation = simulation;
    this.diagnostics = simulation.getLog().createDiagnostics("operator");
    this.signer = simulation.getKeys().createCommandSigner(simulation.getGenesis());
  }

  /**
   * Returns the command's result. It is submitted once the scope's earlier commands have theirs.
   */
  public CompletableFuture<ResultCode> submit(Scope scope, List<? extends Operation> operations) {
    CompletableFuture<ResultCode> result = new CompletableFuture<>();
    CompletableFuture<?> previous =
        lastCommandByScope.getOrDefault(scope, CompletableFuture.completedFuture(scope));
    lastCommandByScope.put(scope, result);
    var _ = previous.thenRun(() -> attemptCommand(sign(scope, operations), result));
    var _ =
        result.thenAccept(
            code ->
                diagnostics.recordEvent(
                    "command_finished", "%s: %s", operations.getFirst().getType(), code));
    return result;
  }

  /**
   * Returns what {@code kestrel member} would report for a recorded change, through the region
   * {@code viaClusterId}.
   */
  public CompletableFuture<ChangeProgress> readProgress(
      int clusterId, MemberOperation change, int viaClusterId) {
    Command command = new Command(new Scope.RegionScope(clusterId), 0, List.of(change));
    return clientByClusterId
        .computeIfAbsent(viaClusterId, this::openClient)
        .readMembership()
        .thenApply(answer -> ChangeAssessor.assessProgress(command, 0, answer, List.of()))
        .exceptionally(
            failure -> new ChangeProgress(ChangeProgress.State.WAITING, failure.toString()));
  }

  /** Makes all further attempts go through one region, instead of a random one each. */
  public void selectRegion(int clusterId) {
    fixedClusterId = OptionalInt.of(clusterId);
  }

  /** Lets further retirements leave no region with the whole history. */
  public void allowIncompleteHistory() {
    allowsIncompleteHistory = true;
  }

  /** Returns whether every submitted command has an entry. */
  public boolean isIdle() {
    return lastCommandByScope.values().stream().allMatch(CompletableFuture::isDone);
  }

  /** Admits a new replica and starts it. */
  public SimulatedReplica addMember(int clusterId) {
    SimulatedReplica learner = simulation.createLearner(clusterId);
    submitChange(learner, new MemberOperation.AddMember(learner.getMember()));
    return learner;
  }

  /** Admits a new replica in the stead of {@code voter}, and starts it. */
  public SimulatedReplica replaceMember(SimulatedReplica voter) {
    SimulatedReplica learner = simulation.createLearner(voter.getClusterId());
    submitChange(
        learner, new MemberOperation.ReplaceMember(voter.getMember().name(), learner.getMember()));
    return learner;
  }

  public CompletableFuture<ResultCode> removeMember(
      SimulatedReplica voter, boolean allowLowerFaultTolerance) {
    return submit(
        new Scope.RegionScope(voter.getClusterId()),
        List.of(
            new MemberOperation.RemoveMember(voter.getMember().name(), allowLowerFaultTolerance)));
  }

  /** Lists a new region and starts its replicas. Its cluster ID is the next unused one. */
  public CompletableFuture<ResultCode> addRegion(String region, int voterCount) {
    return addRegion(region, voterCount, /* isAcceptor= */ true);
  }

  public CompletableFuture<ResultCode> addRegion(
      String region, int voterCount, boolean isAcceptor) {
    List<SimulatedReplica> voters = simulation.createRegion(region, voterCount);
    voters.forEach(SimulatedReplica::start);
    int clusterId = voters.getFirst().getClusterId();
    OperatorSet operators = simulation.getKeys().createOperators(new Scope.RegionScope(clusterId));
    List<Member> members = voters.stream().map(SimulatedReplica::getMember).toList();
    return submit(
        Scope.NETWORK,
        List.of(
            new RegionOperation.AddRegion(
                region,
                simulation.getSettings().getEngineName(clusterId),
                operators,
                members,
                isAcceptor ? null : clusterId,
                isAcceptor)));
  }

  public CompletableFuture<ResultCode> retireRegion(int clusterId, int successorId) {
    return submit(Scope.NETWORK, List.of(new RegionOperation.RetireRegion(clusterId, successorId)));
  }

  /** Names the newest network epoch, so it fails if a queued command ends that first. */
  public CompletableFuture<ResultCode> setAcceptors(List<Integer> clusterIds) {
    return submit(Scope.NETWORK, List.of(createAcceptorSelection(clusterIds)));
  }

  public RegionOperation.SetAcceptors createAcceptorSelection(List<Integer> clusterIds) {
    return new RegionOperation.SetAcceptors(
        simulation.getNewestLedger().getTopology().networkEpoch(),
        clusterIds.stream().sorted().toList());
  }

  /**
   * Returns whether f + 1 voters of {@code viaClusterId} confirm the bound of {@code networkEpoch}
   * or a later one.
   */
  public CompletableFuture<Boolean> readLossBoundRenewed(int networkEpoch, int viaClusterId) {
    return clientByClusterId
        .computeIfAbsent(viaClusterId, this::openClient)
        .readMembership()
        .thenApply(answer -> answer.value().view())
        .thenApply(view -> view.getNetworkEpoch() >= networkEpoch && view.getLossBoundRenewed())
        .exceptionally(_ -> false);
  }

  public CompletableFuture<ResultCode> moveBank(int bankId, int clusterId) {
    return submit(Scope.NETWORK, List.of(new RegistryOperation.MoveBank(bankId, clusterId)));
  }

  /**
   * Returns the activation of rules version 2, with a report of each voter of {@code clusterIds}.
   */
  public ActivateRules createActivation(List<Integer> clusterIds) {
    return createActivation(Rules.V2, clusterIds);
  }

  public ActivateRules createActivation(int rulesVersion, List<Integer> clusterIds) {
    SigningContext signing =
        new SigningContext(FastSignatureScheme.INSTANCE, simulation.getGenesis().getNetworkId());
    List<RulesReport> reports = new ArrayList<>();
    for (int clusterId : clusterIds) {
      for (SimulatedReplica voter : simulation.getVoters(clusterId)) {
        PrivateKey key = simulation.getKeys().getIdentityKey(voter.getName());
        reports.add(RulesReport.create(signing, clusterId, key, rulesVersion));
      }
    }
    return new ActivateRules(rulesVersion, reports);
  }

  private void submitChange(SimulatedReplica learner, MemberOperation operation) {
    learner.start();
    var _ = submit(new Scope.RegionScope(learner.getClusterId()), List.of(operation));
  }

  /** Tries a region at random, since any may be down. */
  private void attemptCommand(SignedCommand command, CompletableFuture<ResultCode> result) {
    if (command.command().scope() instanceof Scope.RegionScope(int regionId)
        && isRetired(regionId)) {
      result.complete(ResultCode.WRONG_REGION_STATE);
      return;
    }
    if (isSequenceUsed(command)
        && listCommands(command.command().scope()).stream().noneMatch(command.command()::equals)) {
      // An attempt of an earlier command, which was later rejected, took the sequence number.
      attemptCommand(sign(command.command().scope(), command.command().operations()), result);
      return;
    }
    int clusterId = fixedClusterId.orElseGet(() -> drawClusterId(result));
    var _ =
        clientByClusterId
            .computeIfAbsent(clusterId, this::openClient)
            .withIncompleteHistoryAllowed(allowsIncompleteHistory)
            .submitCommand(command)
            .whenComplete(
                (entry, failure) -> {
                  ResultCode rejection = failure == null ? null : findRejection(failure);
                  if (failure == null) {
                    result.complete(entry.getResult());
                  } else if (rejection == ResultCode.COMMAND_EXPIRED && !isSequenceUsed(command)) {
                    // Rules that require an expiry became active after the command was signed.
                    attemptCommand(
                        sign(command.command().scope(), command.command().operations()), result);
                  } else if (rejection != null
                      && !isOutdated(rejection, command.command())
                      && !isSequenceUsed(command)) {
                    result.complete(rejection);
                  } else {
                    diagnostics.recordEvent("command_retried", "%s", failure);
                    simulation
                        .getEvents()
                        .schedule(RETRY_NANOS, () -> attemptCommand(command, result));
                  }
                });
  }

  /** Draws a region, but not one that has had far more attempts of this command than another. */
  private int drawClusterId(CompletableFuture<ResultCode> result) {
    int clusterCount = simulation.getGenesis().getClusters().size();
    List<Integer> attemptCounts =
        attemptCountsByResult.computeIfAbsent(
            result, _ -> new ArrayList<>(Collections.nCopies(clusterCount, 0)));
    int clusterId = simulation.getRandom().nextInt(clusterCount);
    int minCount = Collections.min(attemptCounts);
    if (attemptCounts.get(clusterId) - minCount >= MAX_ATTEMPT_COUNT_DIFFERENCE) {
      clusterId = attemptCounts.indexOf(minCount);
    }
    attemptCounts.set(clusterId, attemptCounts.get(clusterId) + 1);
    return clusterId;
  }

  private SignedCommand sign(Scope scope, List<? extends Operation> operations) {
    return signer.signCommand(
        CommandSigner.addRequiredExpiry(
            new Command(scope, listCommands(scope).size(), List.copyOf(operations)),
            getRulesVersion()));
  }

  private int getRulesVersion() {
    int rulesVersion = simulation.getGenesis().getRulesVersion();
    for (Entry entry : simulation.getOrderChecker().getEntries()) {
      if (entry instanceof CommandEntry recorded
          && recorded.result() == ResultCode.OK
          && recorded.getCommand().operations().getFirst() instanceof ActivateRules activation) {
        rulesVersion = activation.rulesVersion();
      }
    }
    return rulesVersion;
  }

  /** Returns whether only a region that lags behind the ledger gives {@code rejection}. */
  private boolean isOutdated(ResultCode rejection, Command command) {
    return rejection == ResultCode.SEQUENCE_TOO_HIGH
        || (rejection == ResultCode.RULES_NOT_ACTIVE
            && command.getFirstRulesVersion() <= getRulesVersion());
  }

  private boolean isSequenceUsed(SignedCommand command) {
    return listCommands(command.command().scope()).size() > command.command().sequence();
  }

  private List<Command> listCommands(Scope scope) {
    List<Command> commands = new ArrayList<>();
    List<Entry> entries = simulation.getOrderChecker().getEntries();
    Recovery recovery = simulation.getGenesis().findRecovery();
    int firstPosition = recovery == null ? 0 : (int) recovery.prefix().size();
    for (Entry entry : entries.subList(firstPosition, entries.size())) {
      if (entry instanceof CommandEntry recorded && recorded.getCommand().scope().equals(scope)) {
        commands.add(recorded.getCommand());
      }
    }
    return commands;
  }

  /** Returns why replicas refused to order a command, or null if it failed for another reason. */
  private static @Nullable ResultCode findRejection(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    for (ResultCode code : ResultCode.values()) {
      if (cause instanceof KestrelException rejection && rejection.isRejectedWith(code)) {
        return code;
      }
    }
    return null;
  }

  /** A retired region has no operators any more, so their commands get no entry. */
  private boolean isRetired(int clusterId) {
    return simulation.getOrderChecker().getEntries().stream()
        .anyMatch(
            entry ->
                entry instanceof TopologyEntry change
                    && change.retirements().stream()
                        .anyMatch(retirement -> retirement.clusterId() == clusterId));
  }

  private OperatorClient openClient(int clusterId) {
    PrivateKey key = simulation.getKeys().getOperatorKeys(Scope.NETWORK).getFirst();
    return simulation
        .openConnection("operator-" + clusterId, clusterId)
        .openOperator(Signer.create(FastSignatureScheme.INSTANCE, key))
        .withTimeout(ATTEMPT_TIMEOUT);
  }
}
