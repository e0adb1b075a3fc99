package io.kestrel.core.api.operator;

import com.google.protobuf.ByteString;
import io.kestrel.consensus.AgreementEngines;
import io.kestrel.core.api.call.Call;
import io.kestrel.core.api.call.CallException;
import io.kestrel.core.api.call.ExecutedState;
import io.kestrel.core.api.call.Failures;
import io.kestrel.core.api.proof.ProofPage;
import io.kestrel.core.api.read.ReadSteps;
import io.kestrel.core.api.session.Permissions;
import io.kestrel.core.api.session.Principal;
import io.kestrel.core.command.ControlRecordPool;
import io.kestrel.core.command.LivenessCheck;
import io.kestrel.core.store.EntryStore;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.CommandError;
import io.kestrel.ledger.Ledger;
import io.kestrel.ledger.MemberRole;
import io.kestrel.ledger.MemberState;
import io.kestrel.ledger.OperatorState;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.api.SubmitCommand;
import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.MemberOperation;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegionOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.command.WithdrawCommand;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.entry.CommandEntry;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.membership.Member;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks operators' commands and has them ordered. A call waits for the entry of whichever
 * replica's copy, or for other commands to take every sequence number that this one could.
 */
public final class OperatorCommands {
  private static final long OUTCOME_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(20);
  private static final long RETIREMENT_CHECK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long MAX_OUTAGE_MILLIS = TimeUnit.DAYS.toMillis(365);
  private static final String INCOMPLETE_HISTORY_REFUSAL =
      "none of the remaining regions confirms that it holds the whole history. Wait for their"
          + " backfill, and check their archives; or add --allow-incomplete-history if the region"
          + " is lost for good.";

  private final Predicate<String> clusterStoresHistory;
  private final Function<List<Integer>, BooleanSupplier> retirementPollFactory;
  private final NewHomeCheck newHomeCheck;
  private final ExecutedState state;
  private final Ledger ledger;
  private final EntryStore store;
  private final ControlRecordPool pool;
  private final ReadSteps steps;

  public OperatorCommands(
      Predicate<String> clusterStoresHistory,
      Function<List<Integer>, BooleanSupplier> retirementPollFactory,
      BiConsumer<Integer, Consumer<Boolean>> newHomePoll,
      ExecutedState state,
      Ledger ledger,
      EntryStore store,
      ControlRecordPool pool,
      ReadSteps steps) {
    this.clusterStoresHistory = clusterStoresHistory;
    this.retirementPollFactory = retirementPollFactory;
    this.newHomeCheck = new NewHomeCheck(newHomePoll, ledger, pool.getLivenessCheck(), steps);
    this.state = state;
    this.ledger = ledger;
    this.store = store;
    this.pool = pool;
    this.steps = steps;
  }

  public void submitCommand(Call call, Permissions permissions) {
    Principal operator = permissions.requireOperator();
    SubmitCommand submit = call.getFrame().getSubmitCommand();
    SignedCommand signed = parseCommand(submit.getCommand());
    Command command = signed.command();
    Hash hash = command.computeHash();
    if (submit.getDryRun()) {
      runDryRun(operator, signed, submit.getCommand().size());
      Runnable acknowledgement = () -> checkWithdrawalsAndAcknowledge(call, command);
      awaitSequenceCheck(
          call, command, hash, () -> awaitRetirementCheck(call, command, hash, acknowledgement));
      return;
    }
    Runnable offer =
        () -> {
          Call.changeReplicaState(() -> pool.submitCommand(signed.toEncodedCommand()));
          awaitOutcome(call, command, hash);
        };
    Runnable submission = () -> awaitRetirementCheck(call, command, hash, offer);
    Runnable onOrdered = () -> admitCommand(call, signed, hash, submission);
    boolean mayExpireInOutage =
        command.expiryMillis() - state.getChainTimeMillis() <= MAX_OUTAGE_MILLIS;
    admitCommand(
        call,
        signed,
        hash,
        mayExpireInOutage ? () -> awaitOrdering(call, command, hash, onOrdered) : submission);
  }

  /** Answers a command that has an outcome or cannot be ordered now, or else runs {@code step}. */
  private void admitCommand(Call call, SignedCommand signed, Hash hash, Runnable step) {
    if (findPosition(signed.command(), hash) != Entry.NO_POSITION) {
      awaitOutcome(call, signed.command(), hash);
      return;
    }
    checkCommand(signed, true);
    Failure refusal = state.findWriteRefusal();
    if (refusal != null) {
      throw new CallException(refusal);
    }
    step.run();
  }

  /**
   * Runs {@code step} once a batch that the own chain lacks now has executed. Writes are refused
   * only seconds into an outage, and a command that is certified during one can execute after its
   * expiry.
   */
  private void awaitOrdering(Call call, Command command, Hash hash, Runnable step) {
    if (!LivenessCheck.listRetiredIds(command).isEmpty()) {
      // A retirement may be what ends the outage, and has its own check of the remaining regions.
      step.run();
      return;
    }
    long height = state.getCertifiedHeight();
    steps.awaitCondition(
        call,
        () ->
            state.getExecutedHeight() > height || findPosition(command, hash) != Entry.NO_POSITION,
        OUTCOME_TIMEOUT_NANOS,
        () ->
            Failures.create(
                ErrorCode.NOT_ORDERED,
                "a majority of clusters has ordered no batch of clusterId=%d after height=%d"
                    .formatted(state.getClusterId(), height)),
        step);
  }

  /**
   * Under rules version 1, a command that was created from an old state can equal an executed one,
   * and would get its receipt. So a dry run first executes all that had committed before the call.
   */
  private void awaitSequenceCheck(Call call, Command command, Hash hash, Runnable step) {
    if (ledger.getRules().hasPendingCommands()) {
      step.run();
      return;
    }
    awaitOrdering(
        call,
        command,
        hash,
        () -> {
          OperatorState operators = ledger.findOperatorState(command.scope());
          if (operators != null && command.sequence() < operators.nextSequence()) {
            throw createRejection(
                new CommandError(
                    ResultCode.SEQUENCE_USED,
                    0,
                    "sequence=%d, expected %d"
                        .formatted(command.sequence(), operators.nextSequence())));
          }
          step.run();
        });
  }

  /** Runs {@code step} at once, unless the command retires a region or moves a bank. */
  private void awaitRetirementCheck(Call call, Command command, Hash hash, Runnable step) {
    Supplier<@Nullable String> livenessRefusal =
        pool.getLivenessCheck().startRetirementCheck(command);
    BooleanSupplier keepsHistory = startHistoryCheck(call, command);
    Supplier<@Nullable String> refusal =
        () -> {
          String historyRefusal = keepsHistory.getAsBoolean() ? null : INCOMPLETE_HISTORY_REFUSAL;
          String reason = livenessRefusal.get();
          return reason != null ? reason : historyRefusal;
        };
    steps.pollCondition(
        call,
        () -> refusal.get() == null || findPosition(command, hash) != Entry.NO_POSITION,
        RETIREMENT_CHECK_TIMEOUT_NANOS,
        () -> {
          String reason = refusal.get();
          return reason != null
              ? Failures.create(ErrorCode.COMMAND_REJECTED, reason)
              : Failures.create(ErrorCode.BEHIND, "no cut executes here; use another replica");
        },
        () -> newHomeCheck.awaitCheck(call, command, step));
  }

  /**
   * Execution accepts the withdrawal of an executed command whose hash the state lacks. So a dry
   * run passes only if it rules out an execution from its own sequence number on. It reads the at
   * most 64 entries of rules version 1 whose positions the state has.
   */
  private void checkWithdrawalsAndAcknowledge(Call call, Command command) {
    OperatorState operators = ledger.findOperatorState(command.scope());
    if (operators == null
        || command.operations().stream().noneMatch(WithdrawCommand.class::isInstance)) {
      call.acknowledge();
      return;
    }
    if (command.sequence() < operators.getFirstRecentSequence()) {
      throw new CallException(
          ErrorCode.COMMAND_REJECTED,
          "the command to withdraw may have executed before sequence=%d, the oldest that the state lists; nothing was withdrawn. Pass its file, or its --sequence"
              .formatted(operators.getFirstRecentSequence()));
    }
    long firstPosition = operators.findCommandPosition(command.sequence());
    long minRequiredPosition = firstPosition == Entry.NO_POSITION ? Long.MAX_VALUE : firstPosition;
    List<Long> positions =
        operators.recentCommands().stream()
            .filter(recent -> recent.hash().equals(Hash.ZERO))
            .map(OperatorState.RecentCommand::position)
            .toList();
    steps.runOnWorker(
        call,
        () ->
            positions.stream()
                .flatMap(
                    position ->
                        findExecutedTarget(command, position, position >= minRequiredPosition)
                            .stream())
                .findFirst(),
        error -> {
          if (error.isPresent()) {
            throw createRejection(error.get());
          }
          call.acknowledge();
        });
  }

  private Optional<CommandError> findExecutedTarget(
      Command withdrawal, long position, boolean isRequired) {
    byte[] entry;
    try {
      entry = ProofPage.readEntry(store, position);
    } catch (CallException exception) {
      if (isRequired) {
        throw exception;
      }
      // A gap in the history must not block the withdrawal of a later command.
      return Optional.empty();
    }
    Hash hash = ((CommandEntry) Entry.fromBytes(entry)).getCommand().computeHash();
    int index = withdrawal.operations().indexOf(new WithdrawCommand(hash));
    return index < 0
        ? Optional.empty()
        : Optional.of(
            new CommandError(
                ResultCode.ALREADY_EXECUTED,
                index,
                "commandHash=%s has executed at position=%d".formatted(hash, position)));
  }

  private BooleanSupplier startHistoryCheck(Call call, Command command) {
    List<Integer> retiredIds = LivenessCheck.listRetiredIds(command);
    return retiredIds.isEmpty() || call.getFrame().getSubmitCommand().getAllowIncompleteHistory()
        ? () -> true
        : retirementPollFactory.apply(retiredIds);
  }

  private void awaitOutcome(Call call, Command command, Hash hash) {
    steps.awaitCondition(
        call,
        () ->
            findPosition(command, hash) != Entry.NO_POSITION
                || pool.getStateCapacity().exceedsBatchLimit(command),
        OUTCOME_TIMEOUT_NANOS,
        () -> createTimeout(command),
        () -> awaitFinalOutcome(call, command, hash));
  }

  /**
   * Answers a command that has an outcome, or whose room concurrent commands have taken. That one
   * is refused only after the batches that may hold it, since their leader may have a larger heap.
   */
  private void awaitFinalOutcome(Call call, Command command, Hash hash) {
    long height = state.getCertifiedHeight() + 1;
    steps.awaitCondition(
        call,
        () ->
            findPosition(command, hash) != Entry.NO_POSITION
                || (state.getExecutedHeight() > height && !pool.holdsCommand(command)),
        OUTCOME_TIMEOUT_NANOS,
        () -> createTimeout(command),
        () -> {
          long position = findPosition(command, hash);
          if (position != Entry.NO_POSITION) {
            replyWithEntry(call, command, position);
            return;
          }
          String excess = pool.getStateCapacity().findRefusal(command);
          throw excess == null
              ? new CallException(createTimeout(command))
              : createRejection(new CommandError(ResultCode.CAPACITY_EXCEEDED, 0, excess));
        });
  }

  private static Failure createTimeout(Command command) {
    return Failures.create(
        ErrorCode.TIMEOUT,
        "the command with sequence=%d has no outcome yet; submit the same command again"
            .formatted(command.sequence()));
  }

  private static SignedCommand parseCommand(ByteString bytes) {
    if (bytes.size() > EncodedCommand.MAX_SIZE_BYTES) {
      throw new CallException(
          ErrorCode.MALFORMED,
          "command has %d bytes, expected at most %d; split its operations"
              .formatted(bytes.size(), EncodedCommand.MAX_SIZE_BYTES));
    }
    SignedCommand signed = Call.decodeField("command", bytes, SignedCommand::decode);
    if (signed.command().scope() instanceof Scope.ReplicaScope) {
      throw new CallException(
          ErrorCode.PERMISSION_DENIED,
          "command has a replica's scope, expected an operators' scope");
    }
    for (Operation operation : signed.command().operations()) {
      if (operation instanceof RegionOperation.AddRegion add) {
        requireRunnableRegion(add);
      }
    }
    return signed;
  }

  private static void requireRunnableRegion(RegionOperation.AddRegion add) {
    String defect =
        AgreementEngines.NAMES.contains(add.engineName())
            ? Member.findSharedAddress(add.members())
            : "engineName=%s, expected one of %s"
                .formatted(add.engineName(), AgreementEngines.NAMES);
    if (defect != null) {
      throw new CallException(ErrorCode.MALFORMED, defect);
    }
  }

  private void runDryRun(Principal operator, SignedCommand signed, int sizeBytes) {
    boolean isSigned = !signed.signatures().isEmpty();
    if (!isSigned && sizeBytes > SignedCommand.MAX_UNSIGNED_CHECK_BYTES) {
      throw new CallException(
          ErrorCode.MALFORMED,
          "unsigned command has %d bytes, expected at most %d; check its operations in parts, or sign it"
              .formatted(sizeBytes, SignedCommand.MAX_UNSIGNED_CHECK_BYTES));
    }
    operator.countDryRun(sizeBytes);
    OperatorState operators = ledger.findOperatorState(signed.command().scope());
    long position =
        operators == null
            ? Entry.NO_POSITION
            : operators.findCommandPosition(signed.command().computeHash());
    if (position != Entry.NO_POSITION) {
      throw createRejection(
          new CommandError(
              ResultCode.SEQUENCE_USED, 0, "the command has executed at position=" + position));
    }
    checkCommand(signed, isSigned);
  }

  private void checkCommand(SignedCommand signed, boolean checkSignatures) {
    CommandError error =
        checkSignatures ? ledger.findCommandError(signed.toEncodedCommand()) : null;
    if (error == null) {
      // This comes first, because running the operations takes their memory.
      String excess = pool.getStateCapacity().findRefusal(signed.command());
      error =
          excess != null
              ? new CommandError(ResultCode.CAPACITY_EXCEEDED, 0, excess)
              : OperationChecks.findError(ledger, signed.command());
    }
    if (error != null) {
      throw createRejection(error);
    }
    long chainTimeMillis = Math.max(state.getChainTimeMillis(), state.getNetworkTimeMillis());
    if (checkSignatures
        && signed.command().hasExpired(state.getChainTimeMillis(), state.getNetworkTimeMillis())) {
      requireExpiredInEveryChain(signed.command());
      throw createRejection(
          new CommandError(
              ResultCode.COMMAND_EXPIRED,
              0,
              "expiry=%s, expected at least the chain time %s; propose the command again"
                  .formatted(
                      Instant.ofEpochMilli(signed.command().expiryMillis()),
                      Instant.ofEpochMilli(chainTimeMillis))));
    }
    requireHandover(signed.command());
    String refusal = pool.getLivenessCheck().findRefusal(signed.command());
    if (refusal != null) {
      throw new CallException(ErrorCode.COMMAND_REJECTED, refusal);
    }
  }

  /**
   * A region that is cut off may hold the command in a batch from before its expiry, which executes
   * whenever it is ordered, unless the network time has passed the expiry.
   */
  private void requireExpiredInEveryChain(Command command) {
    List<String> regions = state.listRegionsNotExecutedBeyond(command.getMaxTimestampMillis());
    if (!regions.isEmpty() && state.getNetworkTimeMillis() <= command.expiryMillis()) {
      throw new CallException(
          ErrorCode.NOT_ORDERED,
          "expiry=%s has passed, but the command may still execute from an earlier batch of regions=%s; withdraw it before you propose it again"
              .formatted(Instant.ofEpochMilli(command.expiryMillis()), regions));
    }
  }

  /**
   * Returns the command's recent entry, else the one that took its last sequence number, if any.
   */
  private long findPosition(Command command, Hash hash) {
    OperatorState operators = ledger.findOperatorState(command.scope());
    if (operators == null) {
      return Entry.NO_POSITION;
    }
    long position = operators.findCommandPosition(hash);
    return position != Entry.NO_POSITION
        ? position
        : operators.findCommandPosition(command.sequence() + command.sequenceCount() - 1);
  }

  private void replyWithEntry(Call call, Command command, long position) {
    steps.replyWithPage(
        call,
        page -> {
          byte[] entry = ProofPage.readEntry(store, position);
          if (!((CommandEntry) Entry.fromBytes(entry)).getCommand().equals(command)) {
            throw createRejection(
                new CommandError(
                    ResultCode.SEQUENCE_USED,
                    0,
                    "another command took sequence=%d at position=%d; propose this one again"
                        .formatted(command.sequence(), position)));
          }
          page.addRange(call.getFrame().getCallId(), position, List.of(entry));
        });
  }

  /**
   * Removing a retiring member ends its handover. The failure is temporary, since the first call
   * only asks the voters.
   */
  private void requireHandover(Command command) {
    ClusterState cluster = ledger.findCluster(state.getClusterId());
    if (cluster == null || !command.scope().equals(new Scope.RegionScope(cluster.getClusterId()))) {
      return;
    }
    for (Operation operation : command.operations()) {
      MemberState member =
          operation instanceof MemberOperation.RemoveMember removal
              ? cluster.findMemberByName(removal.name())
              : null;
      if (member != null
          && member.getRole() == MemberRole.RETIRING
          && !clusterStoresHistory.test(member.getName())) {
        throw new CallException(
            ErrorCode.CATCHING_UP,
            "fewer than f + 1 voters confirm that they store the history of %s; keep its disk, and repeat the command after their backfill"
                .formatted(member.getName()));
      }
    }
  }

  private static CallException createRejection(CommandError error) {
    return new CallException(
        Failure.newBuilder()
            .setCode(ErrorCode.COMMAND_REJECTED)
            .setResultCode(error.code().getNumber())
            .setMessage(
                "%s at operationIndex=%d: %s"
                    .formatted(error.code().getName(), error.operationIndex(), error.detail()))
            .build());
  }
}
