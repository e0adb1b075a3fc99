package io.kestrel.core.api.operator;

import static io.kestrel.core.api.operator.CommandChecks.createRejection;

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
import io.kestrel.core.stage.ApiToOrdering;
import io.kestrel.core.stage.Refusal;
import io.kestrel.core.stage.StagePort;
import io.kestrel.core.store.EntryStore;
import io.kestrel.ledger.CommandError;
import io.kestrel.ledger.OperatorState;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.api.SubmitCommand;
import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.command.AcceptorChange;
import io.kestrel.protocol.command.Command;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks operators' commands and has them ordered. A call waits for the entry of whichever
 * replica's copy, or for other commands to take every sequence number that this one could.
 */
public final class OperatorCommands {
  private static final long OUTCOME_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(20);

  private static final long MAX_OUTAGE_MILLIS = TimeUnit.DAYS.toMillis(365);

  private final ExecutedState state;
  private final EntryStore store;
  private final StagePort<ApiToOrdering> submissions;
  private final ReadSteps steps;
  private final CommandChecks checks;
  private final NewHomeCheck newHomeCheck;

  public OperatorCommands(
      ExecutedState state,
      EntryStore store,
      StagePort<ApiToOrdering> submissions,
      ReadSteps steps) {
    this.state = state;
    this.store = store;
    this.submissions = submissions;
    this.steps = steps;
    this.checks = new CommandChecks(state, steps);
    this.newHomeCheck = new NewHomeCheck(state, steps);
  }

  public void submitCommand(Call call, Permissions permissions) {
    Principal operator = permissions.requireOperator();
    SubmitCommand submit = call.getFrame().getSubmitCommand();
    SignedCommand signed = parseCommand(submit.getCommand());
    Command command = signed.command();
    Hash hash = command.computeHash();
    if (submit.getDryRun()) {
      runDryRun(call, operator, signed, hash);
      return;
    }
    Runnable submission =
        () -> awaitRegionChecks(call, command, hash, () -> offerCommand(call, signed, hash));
    Runnable onOrdered = () -> admitCommand(call, signed, hash, _ -> submission.run());
    admitCommand(
        call,
        signed,
        hash,
        assessment -> {
          boolean mayExpireInOutage =
              command.expiryMillis() - assessment.chainTimeMillis() <= MAX_OUTAGE_MILLIS;
          if (mayExpireInOutage) {
            awaitOrdering(call, command, hash, assessment.certifiedHeight(), onOrdered);
          } else {
            submission.run();
          }
        });
  }

  /** Answers a command that has an outcome or cannot be ordered now, or else runs {@code step}. */
  private void admitCommand(
      Call call, SignedCommand signed, Hash hash, Consumer<ApiToOrdering.CommandAssessment> step) {
    if (tryReplyWithEntry(call, signed.command(), hash)) {
      return;
    }
    checks.checkCommand(
        call,
        signed,
        /* isSigned= */ true,
        result -> {
          boolean hasJustExecuted = tryReplyWithEntry(call, signed.command(), hash);
          if (!hasJustExecuted) {
            result.requireOrderable();
            Refusal refusal = result.assessment.writeRefusal();
            if (refusal != null) {
              throw new CallException(Failures.convertRefusal(refusal));
            }
            step.accept(result.assessment);
          }
        });
  }

  private void offerCommand(Call call, SignedCommand signed, Hash hash) {
    if (tryReplyWithEntry(call, signed.command(), hash)) {
      return;
    }
    state.requireResponsiveOrdering(submissions);
    Command command = signed.command();
    submissions.<@Nullable String>request(
        call.getFrame().getSerializedSize(),
        (ordering, reply) -> reply.accept(ordering.offerCommand(signed)),
        excess -> {
          if (excess != null) {
            call.runStep(() -> rejectUnlessExecuted(call, command, hash, excess));
          }
        });
    awaitOutcome(call, command, hash);
  }

  /**
   * Runs {@code step} once a batch above the certified {@code height} has executed. Writes are
   * refused only seconds into an outage, and a command that is certified during one can execute
   * after its expiry.
   */
  private void awaitOrdering(Call call, Command command, Hash hash, long height, Runnable step) {
    if (AcceptorChange.isRequestedBy(command.operations())) {
      // It may be what ends the outage, and has its own check of the resulting acceptors.
      step.run();
      return;
    }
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
  private void awaitSequenceCheck(
      Call call, Command command, Hash hash, long height, Runnable step) {
    if (state.getLedger().getRules().hasPendingCommands()) {
      step.run();
      return;
    }
    awaitOrdering(
        call,
        command,
        hash,
        height,
        () -> {
          OperatorState operators = state.getLedger().findOperatorState(command.scope());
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

  /**
   * Runs {@code step} at once, unless the command retires a region, sets the acceptors or moves a
   * bank.
   */
  private void awaitRegionChecks(Call call, Command command, Hash hash, Runnable step) {
    new AcceptorChangeCheck(call, steps)
        .awaitCheck(
            command,
            state.getLedger().getTopology(),
            () -> findPosition(command, hash) != Entry.NO_POSITION,
            () -> newHomeCheck.awaitCheck(call, command, step));
  }

  /**
   * Execution accepts the withdrawal of an executed command whose hash the state lacks. So a dry
   * run passes only if it rules out an execution from its own sequence number on. It reads the at
   * most 64 entries of rules version 1 whose positions the state has.
   */
  private void checkWithdrawalsAndAcknowledge(Call call, Command command) {
    OperatorState operators = state.getLedger().findOperatorState(command.scope());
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

  private void awaitOutcome(Call call, Command command, Hash hash) {
    List<ApiToOrdering.DroppedCommand> drops = new ArrayList<>(1);
    steps.ordering.<ApiToOrdering.@Nullable DroppedCommand>pollCheck(
        call,
        ordering -> ordering.startDropCheck(command),
        drop -> {
          if (drop != null) {
            drops.add(drop);
            steps.recheckConditions();
          }
          return drop == null;
        });
    steps.awaitCondition(
        call,
        () -> findPosition(command, hash) != Entry.NO_POSITION || !drops.isEmpty(),
        OUTCOME_TIMEOUT_NANOS,
        () -> createTimeout(command),
        () -> {
          if (!tryReplyWithEntry(call, command, hash)) {
            rejectUnlessExecuted(call, command, hash, drops.getFirst().capacityRefusal());
          }
        });
  }

  /** The command itself may have taken the room. The query brings the view up to ordering's. */
  private void rejectUnlessExecuted(
      Call call, Command command, Hash hash, @Nullable String excess) {
    steps.execution.ask(
        call,
        0,
        _ -> true,
        _ -> {
          if (!tryReplyWithEntry(call, command, hash)) {
            throw excess == null
                ? new CallException(createTimeout(command))
                : createRejection(new CommandError(ResultCode.CAPACITY_EXCEEDED, 0, excess));
          }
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

  private void runDryRun(Call call, Principal operator, SignedCommand signed, Hash hash) {
    Command command = signed.command();
    int sizeBytes = call.getFrame().getSubmitCommand().getCommand().size();
    boolean isSigned = !signed.signatures().isEmpty();
    if (!isSigned && sizeBytes > SignedCommand.MAX_UNSIGNED_CHECK_BYTES) {
      throw new CallException(
          ErrorCode.MALFORMED,
          "unsigned command has %d bytes, expected at most %d; check its operations in parts, or sign it"
              .formatted(sizeBytes, SignedCommand.MAX_UNSIGNED_CHECK_BYTES));
    }
    operator.countDryRun(sizeBytes);
    Runnable acknowledgement = () -> checkWithdrawalsAndAcknowledge(call, command);
    checks.checkCommand(
        call,
        signed,
        isSigned,
        result -> {
          requireUnexecuted(command, hash);
          result.requireOrderable();
          awaitSequenceCheck(
              call,
              command,
              hash,
              result.assessment.certifiedHeight(),
              () -> awaitRegionChecks(call, command, hash, acknowledgement));
        });
  }

  private void requireUnexecuted(Command command, Hash hash) {
    OperatorState operators = state.getLedger().findOperatorState(command.scope());
    long position = operators == null ? Entry.NO_POSITION : operators.findCommandPosition(hash);
    if (position != Entry.NO_POSITION) {
      throw createRejection(
          new CommandError(
              ResultCode.SEQUENCE_USED, 0, "the command has executed at position=" + position));
    }
  }

  /**
   * Returns the command's recent entry, else the one that took its last sequence number, if any.
   */
  private long findPosition(Command command, Hash hash) {
    OperatorState operators = state.getLedger().findOperatorState(command.scope());
    if (operators == null) {
      return Entry.NO_POSITION;
    }
    long position = operators.findCommandPosition(hash);
    return position != Entry.NO_POSITION
        ? position
        : operators.findCommandPosition(command.sequence() + command.sequenceCount() - 1);
  }

  /** Returns false, with no effect, unless the view has an outcome for {@code command}. */
  private boolean tryReplyWithEntry(Call call, Command command, Hash hash) {
    long position = findPosition(command, hash);
    if (position == Entry.NO_POSITION) {
      return false;
    }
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
    return true;
  }
}
