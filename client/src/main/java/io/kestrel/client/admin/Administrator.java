package io.kestrel.client.admin;

import io.kestrel.client.AgreedMembership;
import io.kestrel.client.CommandReceipt;
import io.kestrel.client.EntryReceipt;
import io.kestrel.client.KestrelException;
import io.kestrel.client.OperatorClient;
import io.kestrel.client.RegionConnection;
import io.kestrel.client.Verified;
import io.kestrel.protocol.api.ClusterMembership;
import io.kestrel.protocol.api.Membership;
import io.kestrel.protocol.api.Operators;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.entry.MembershipEntry;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.genesis.RulesVersions;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.runtime.Futures;
import java.time.Duration;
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
    return getOperators(getMembership(), scope);
  }

  private static Operators getOperators(Membership membership, Scope scope) {
    if (!(scope instanceof Scope.RegionScope region)) {
      return membership.getNetworkOperators();
    }
    return MembershipViews.findCluster(membership, region.clusterId())
        .map(ClusterMembership::getOperators)
        .orElse(Operators.getDefaultInstance());
  }

  /**
   * Returns {@code operations} as the next command of {@code scope}, with {@link
   * #DEFAULT_LIFETIME}.
   */
  public Command createCommand(Scope scope, List<Operation> operations) {
    return createCommand(scope, operations, DEFAULT_LIFETIME, 1);
  }

  /**
   * Returns a command that expires after {@code lifetime} on this machine's clock. Under rules
   * version 1 it has no expiry, and is the next command of {@code scope}.
   *
   * @param sequenceCount one more than the commands of {@code scope} that may execute before it
   */
  public Command createCommand(
      Scope scope, List<Operation> operations, Duration lifetime, int sequenceCount) {
    Membership membership = getMembership();
    long sequence = getOperators(membership, scope).getNextSequence();
    return membership.getRulesVersion() >= RulesVersions.V2
        ? new Command(
            scope,
            sequence,
            sequenceCount,
            System.currentTimeMillis() + lifetime.toMillis(),
            operations)
        : new Command(scope, sequence, operations);
  }

  public SignedCommand signCommand(Command command, List<PrivateKey> keys) {
    SigningContext signing = new SigningContext(Ed25519.INSTANCE, connection.getNetworkId());
    return SignedCommand.createSigned(signing, command, keys);
  }

  /** Creates, signs and submits a command. The receipt holds its result. */
  public CommandReceipt executeCommand(
      Scope scope, List<Operation> operations, List<PrivateKey> keys) {
    Command command = createCommand(scope, operations);
    checkUnsigned(command);
    return Futures.joinUnwrapped(operator.submitCommand(signCommand(command, keys)));
  }

  /**
   * Has the voters reject {@code command} before any of them holds its signatures, so that the
   * rejection is final. A command that has executed passes, and so does one that is too large for
   * the check.
   *
   * @return false if the voters report that it has executed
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
    return progress.state() == ChangeProgress.State.CANCELLED
            && minLedgerSize > 0
            && command.scope() instanceof Scope.RegionScope scope
        ? ChangeAssessor.assessProgress(
            command,
            minLedgerSize,
            answer,
            readConfigurations(
                scope.clusterId(), minLedgerSize, answer.value().view().getLedgerSize()))
        : progress;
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
            .flatMap(
                receipt ->
                    receipt.getEntry() instanceof MembershipEntry entry
                        ? Stream.of(entry.nextConfiguration())
                        : Stream.empty())
            .toList();
      }
    }
  }
}
