package io.kestrel.client.admin;

import io.kestrel.client.AgreedMembership;
import io.kestrel.client.CommandReceipt;
import io.kestrel.client.EntryReceipt;
import io.kestrel.client.KestrelException;
import io.kestrel.client.OperatorClient;
import io.kestrel.client.RegionConnection;
import io.kestrel.client.Signer;
import io.kestrel.client.Verified;
import io.kestrel.protocol.api.ClusterMembership;
import io.kestrel.protocol.api.Membership;
import io.kestrel.protocol.api.Operators;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegionOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.command.WithdrawCommand;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.MembershipEntry;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TopologyEntry;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.runtime.Futures;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Runs operators' commands. Every method blocks, and throws {@link KestrelException} if the
 * replicas reject a call or miss its deadline.
 */
public final class Administrator {
  /** How long a command that is submitted at once stays valid. */
  public static final Duration DEFAULT_LIFETIME = Duration.ofMinutes(10);

  /** How far a lying leader can set chain time ahead of correct clocks (docs/timers.md). */
  private static final long CHAIN_TIME_TOLERANCE_MILLIS = 10_000;

  private static final long POLL_INTERVAL_MILLIS = 100;
  private static final int FIRST_HISTORY_ENTRY_COUNT = 16;

  private final RegionConnection connection;
  private final OperatorClient operator;

  /** Changes of a region's members need a connection to that region. */
  public Administrator(RegionConnection connection, OperatorClient operator) {
    this.connection = connection;
    this.operator = operator;
  }

  /**
   * Returns the members of all clusters, as f + 1 voters see them. It is current if the region has
   * a quorum.
   */
  public Membership getMembership() {
    return Futures.joinUnwrapped(operator.readMembership()).value().view();
  }

  /** Returns who signs the commands of {@code scope}, and the next sequence number. */
  public Operators getOperators(Scope scope) {
    return MembershipViews.getOperators(getMembership(), scope);
  }

  /**
   * Returns {@code operations} as the next command of {@code scope}, with {@link
   * #DEFAULT_LIFETIME}.
   */
  public Command createCommand(Scope scope, List<Operation> operations) {
    return createCommand(scope, operations, DEFAULT_LIFETIME, 1);
  }

  /**
   * Returns a command that expires after {@code lifetime} on this machine's clock, or in the
   * network time if that is ahead after a clock fault. Before rules version 4, the region's chain
   * time counts too. Under rules version 1 it has no expiry, and is the next command of {@code
   * scope}.
   *
   * @param sequenceCount one more than the commands of {@code scope} that may execute before it
   */
  public Command createCommand(
      Scope scope, List<Operation> operations, Duration lifetime, int sequenceCount) {
    AgreedMembership agreed = Futures.joinUnwrapped(operator.readMembership()).value();
    Membership membership = agreed.view();
    long sequence = MembershipViews.getOperators(membership, scope).getNextSequence();
    Rules rules = new Rules(membership.getRulesVersion());
    if (!rules.hasPendingCommands()) {
      return new Command(scope, sequence, operations);
    }
    long nowMillis = System.currentTimeMillis();
    long chainStartMillis =
        Math.max(nowMillis, agreed.chainTimeMillis() - CHAIN_TIME_TOLERANCE_MILLIS);
    long startMillis =
        rules.hasChainTimeLeads()
            ? Math.max(nowMillis, agreed.networkTimeMillis() - CHAIN_TIME_TOLERANCE_MILLIS)
            : chainStartMillis;
    return new Command(
        scope,
        sequence,
        sequenceCount,
        startMillis + lifetime.toMillis(),
        chainStartMillis - startMillis,
        operations);
  }

  public SignedCommand signCommand(Command command, List<PrivateKey> keys) {
    return signCommand(command, createSigners(keys));
  }

  public SignedCommand signCommand(Command command, Signer... signers) {
    SigningContext signing = new SigningContext(Ed25519.INSTANCE, connection.getNetworkId());
    SignedCommand signed = SignedCommand.createUnsigned(command);
    for (Signer signer : signers) {
      signed = signed.addSignature(signing, signer.getPublicKey(), signer::sign);
    }
    return signed;
  }

  private static Signer[] createSigners(List<PrivateKey> keys) {
    return keys.stream().map(Signer::create).toArray(Signer[]::new);
  }

  /** Creates, signs and submits a command. The receipt holds its result. */
  public CommandReceipt executeCommand(
      Scope scope, List<Operation> operations, List<PrivateKey> keys) {
    return executeCommand(scope, operations, createSigners(keys));
  }

  /** Does the same with keys that may be in an HSM. */
  public CommandReceipt executeCommand(Scope scope, List<Operation> operations, Signer... signers) {
    for (Operation operation : operations) {
      if (operation instanceof WithdrawCommand withdrawal) {
        checkWithdrawal(scope, withdrawal, 0);
      }
    }
    Command command = createCommand(scope, operations);
    checkNewCommand(command);
    return submitCommand(signCommand(command, signers));
  }

  /**
   * Submits a command, and returns its receipt, also if it has executed earlier.
   *
   * <p>The signatures are sent only if they suffice: a replica could keep them until a rotation of
   * the operators makes them sufficient. Once they are sent, the message of every failure but a
   * {@linkplain KestrelException#isFinalRejection final rejection} says how to void the command.
   */
  public CommandReceipt submitCommand(SignedCommand signed) {
    Command command = signed.command();
    RequiredSigners signers = RequiredSigners.create(getMembership(), command);
    KestrelException rejection = signers.findRejection(signed);
    try {
      // Voters return the receipt of an executed command, or a final rejection, without signatures.
      return Futures.joinUnwrapped(
          operator.submitCommand(
              rejection == null
                  ? signers.selectSignatures(signed)
                  : SignedCommand.createUnsigned(command)));
    } catch (KestrelException exception) {
      if (rejection != null) {
        throw exception.isRejectedWith(ResultCode.TOO_FEW_SIGNATURES) ? rejection : exception;
      }
      throw exception.isFinalRejection()
          ? exception
          : exception.appendLine(describePendingCommand(command));
    }
  }

  private static String describePendingCommand(Command command) {
    if (!command.scope().hasThreshold()) {
      return "A replica may hold the signed command, which can take effect before %s."
          .formatted(Instant.ofEpochMilli(command.expiryMillis()));
    }
    return "A replica may hold the signed command. If it has not taken effect, it can once its preconditions hold before %s."
        .formatted(
            command.expiryMillis() == Command.NO_EXPIRY
                ? "the next command of its scope"
                : "%s, and later if a region that is cut off has accepted it by then. To void it, run: kestrel proposal withdraw %s%s --sequence %d"
                    .formatted(
                        Instant.ofEpochMilli(command.expiryMillis()),
                        command.computeHash(),
                        command.scope() instanceof Scope.RegionScope
                            ? " --of-region NAME"
                            : " --of-network",
                        command.sequence()));
  }

  /**
   * Has the voters reject {@code command} before any of them holds its signatures, so that the
   * rejection is final. A command that has executed passes, and so does one that is too large for
   * the check.
   *
   * @return false if the voters report that it has executed, or under rules version 1 another with
   *     its sequence number
   */
  public boolean checkUnsigned(Command command) {
    SignedCommand unsigned = SignedCommand.createUnsigned(command);
    if (unsigned.toBytes().length > SignedCommand.MAX_UNSIGNED_CHECK_BYTES) {
      return true;
    }
    try {
      var unused = Futures.joinUnwrapped(operator.checkCommand(unsigned));
      return true;
    } catch (KestrelException exception) {
      if (!exception.isRejectedWith(ResultCode.SEQUENCE_USED)) {
        throw exception;
      }
      return false;
    }
  }

  /** Like {@link #checkUnsigned}, for a command that was just created and so has not executed. */
  public void checkNewCommand(Command command) {
    if (!checkUnsigned(command)) {
      throw KestrelException.createRejection(
          ResultCode.SEQUENCE_USED,
          "an earlier command has taken sequence=%d; nothing was submitted, so run this one again"
              .formatted(command.sequence()));
    }
  }

  /**
   * Fails unless the voters rule out that the command to withdraw has executed. The ledger records
   * the withdrawal of a command that executed long ago as a success.
   *
   * @param sequence that command's first sequence number; 0 if it is unknown
   */
  public void checkWithdrawal(Scope scope, WithdrawCommand withdrawal, long sequence) {
    Command probe = new Command(scope, sequence, List.of(withdrawal));
    var unused = Futures.joinUnwrapped(operator.checkCommand(SignedCommand.createUnsigned(probe)));
  }

  /**
   * Follows the changes of members and regions that a recorded command requested.
   *
   * @param onProgress receives each new state
   * @return the last state, which is still waiting if {@code timeout} has passed
   */
  public ChangeProgress awaitCompletion(
      Command command, Duration timeout, Consumer<ChangeProgress> onProgress)
      throws InterruptedException {
    return awaitCompletion(command, 0, timeout, onProgress);
  }

  /**
   * Does the same for a command that another connection has recorded among the first {@code
   * minLedgerSize} entries.
   */
  public ChangeProgress awaitCompletion(
      Command command, long minLedgerSize, Duration timeout, Consumer<ChangeProgress> onProgress)
      throws InterruptedException {
    if (ChangeAssessor.isImmediate(command)) {
      return ChangeProgress.IMMEDIATE;
    }
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    ChangeProgress previous = null;
    while (true) {
      ChangeProgress progress = assessProgress(command, minLedgerSize);
      if (!progress.equals(previous)) {
        onProgress.accept(progress);
      }
      if (progress.state() != ChangeProgress.State.WAITING
          || System.nanoTime() - deadlineNanos >= 0) {
        return progress;
      }
      previous = progress;
      TimeUnit.MILLISECONDS.sleep(POLL_INTERVAL_MILLIS);
    }
  }

  private ChangeProgress assessProgress(Command command, long minLedgerSize) {
    Verified<AgreedMembership> answer = Futures.joinUnwrapped(operator.readMembership());
    ChangeProgress progress =
        ChangeAssessor.assessProgress(command, minLedgerSize, answer, List.of());
    if (progress.state() != ChangeProgress.State.CANCELLED
        || (minLedgerSize == 0 && command.scope() instanceof Scope.RegionScope)) {
      return progress;
    }
    Membership view = answer.value().view();
    return ChangeAssessor.assessProgress(
        command,
        minLedgerSize,
        answer,
        streamAffectedClusterIds(command, view)
            .flatMap(
                clusterId ->
                    readConfigurations(clusterId, minLedgerSize, view.getLedgerSize()).stream())
            .toList());
  }

  /** Omits an added region that has never been active, since it has no history. */
  private static Stream<Integer> streamAffectedClusterIds(Command command, Membership view) {
    if (command.scope() instanceof Scope.RegionScope scope) {
      return Stream.of(scope.clusterId());
    }
    return command.operations().stream()
        .flatMap(
            operation ->
                operation instanceof RegionOperation.AddRegion addition
                    ? MembershipViews.findCluster(view, addition.name()).stream()
                    : Stream.empty())
        .filter(
            cluster ->
                cluster.getState() == ClusterMembership.State.STATE_ACTIVE
                    || cluster.getState() == ClusterMembership.State.STATE_RETIRED)
        .map(ClusterMembership::getClusterId);
  }

  private static Stream<Configuration> streamConfigurations(Entry entry) {
    if (entry instanceof TopologyEntry change) {
      return change.additions().stream().map(TopologyEntry.Addition::configuration);
    }
    return entry instanceof MembershipEntry change
        ? Stream.of(change.nextConfiguration())
        : Stream.empty();
  }

  /**
   * Returns the configurations that entries from {@code startPosition} to before {@code
   * endPosition} began.
   */
  private List<Configuration> readConfigurations(
      int clusterId, long startPosition, long endPosition) {
    for (int maxCount = FIRST_HISTORY_ENTRY_COUNT; ; maxCount *= 2) {
      List<EntryReceipt> history =
          Futures.joinUnwrapped(operator.getMembershipHistory(clusterId, maxCount)).value();
      if (history.size() < maxCount || history.get(maxCount - 1).getPosition() < startPosition) {
        return history.stream()
            .filter(
                receipt ->
                    receipt.getPosition() >= startPosition && receipt.getPosition() < endPosition)
            .flatMap(receipt -> streamConfigurations(receipt.getEntry()))
            .filter(configuration -> configuration.clusterId() == clusterId)
            .toList();
      }
    }
  }
}
