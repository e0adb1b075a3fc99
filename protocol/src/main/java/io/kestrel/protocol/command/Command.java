package io.kestrel.protocol.command;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.genesis.Rules;
import java.util.List;

/**
 * Operations that take effect together or not at all. It is the message that is signed under {@link
 * Domain#COMMAND}.
 *
 * @param sequence the first of the scope's sequence numbers that the command may take
 * @param sequenceCount how many consecutive numbers it may take one of. With 1, any other command
 *     of the scope voids it.
 * @param expiryMillis the latest network time at which it can execute
 * @param chainTimeLeadMillis how far the timestamp of its batch may be past the expiry, so that a
 *     region whose chain time is ahead can order it
 */
public record Command(
    Scope scope,
    long sequence,
    int sequenceCount,
    long expiryMillis,
    long chainTimeLeadMillis,
    List<Operation> operations)
    implements Encodable {
  public static final int VERSION = 3;
  public static final int MAX_SEQUENCE_COUNT = 4096;
  public static final long NO_EXPIRY = Long.MAX_VALUE;
  public static final int MAX_OPERATION_COUNT = 2048;

  public Command {
    operations = List.copyOf(operations);
    if (operations.isEmpty() || operations.size() > MAX_OPERATION_COUNT) {
      throw new IllegalArgumentException(
          "operationCount=%d, expected 1 to %d".formatted(operations.size(), MAX_OPERATION_COUNT));
    }
    Arguments.requireInRange(
        "sequenceCount", sequenceCount, 1, getMaxSequenceCount(scope, operations));
    Arguments.requireInRange("expiryMillis", expiryMillis, 0, NO_EXPIRY);
    Arguments.requireInRange(
        "chainTimeLeadMillis", chainTimeLeadMillis, 0, NO_EXPIRY - expiryMillis);
    for (Operation operation : operations) {
      if (!operation.isAllowedIn(scope)) {
        throw new IllegalArgumentException(
            "operation=%s is not allowed in scope=%s".formatted(operation.getType(), scope));
      }
    }
  }

  /**
   * Creates a command of format version 1, the only one under rules version 1. Later rules accept
   * it only from replicas, so operators use {@code Administrator.createCommand}, which sets an
   * expiry.
   */
  public Command(Scope scope, long sequence, List<Operation> operations) {
    this(scope, sequence, 1, NO_EXPIRY, operations);
  }

  /** Creates a command that only a batch with a timestamp up to {@code expiryMillis} can order. */
  public Command(
      Scope scope,
      long sequence,
      int sequenceCount,
      long expiryMillis,
      List<Operation> operations) {
    this(scope, sequence, sequenceCount, expiryMillis, 0, operations);
  }

  /** Returns the latest timestamp of a batch that can order it. */
  public long getMaxTimestampMillis() {
    return expiryMillis + chainTimeLeadMillis;
  }

  /** Returns whether execution drops it from a batch with {@code timestampMillis}. */
  public boolean hasExpired(long timestampMillis, long networkTimeMillis) {
    return timestampMillis > getMaxTimestampMillis() || networkTimeMillis > expiryMillis;
  }

  /** Returns 1 unless other commands of {@code scope} may execute while this one is pending. */
  public static int getMaxSequenceCount(Scope scope, List<Operation> operations) {
    // Voters check a change of the acceptors against the topology just before it.
    return scope instanceof Scope.ReplicaScope || AcceptorChange.isRequestedBy(operations)
        ? 1
        : MAX_SEQUENCE_COUNT;
  }

  public static Command decode(ByteReader reader) {
    int version = reader.readByte();
    if (version < 1 || version > VERSION) {
      throw new DecodeException(
          "command version=%d, expected version=1 to %d".formatted(version, VERSION));
    }
    Command command =
        reader.readValidated(
            () ->
                new Command(
                    Scope.decode(reader),
                    reader.readNonNegativeLong("sequence"),
                    version == 1 ? 1 : reader.readShort(),
                    version == 1 ? NO_EXPIRY : reader.readNonNegativeLong("expiryMillis"),
                    version < 3 ? 0 : reader.readNonNegativeLong("chainTimeLeadMillis"),
                    reader.readList(MAX_OPERATION_COUNT, Operation::decode)));
    if (command.getFormatVersion() != version) {
      throw new DecodeException(
          "command version=%d uses no field of that version, expected version=%d"
              .formatted(version, command.getFormatVersion()));
    }
    return command;
  }

  /** Returns the oldest rules version that has this command's format and operations. */
  public int getFirstRulesVersion() {
    int formatRulesVersion =
        switch (getFormatVersion()) {
          case 1 -> Rules.V1;
          case 2 -> Rules.V2;
          default -> Rules.V4;
        };
    return operations.stream()
        .mapToInt(operation -> operation.getType().getFirstRulesVersion())
        .reduce(formatRulesVersion, Math::max);
  }

  /** Returns the hash by which signers on different machines compare their copies. */
  public Hash computeHash() {
    return Hash.compute(Domain.COMMAND, toBytes());
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeByte(getFormatVersion()).write(scope).writeLong(sequence);
    if (getFormatVersion() > 1) {
      writer.writeShort(sequenceCount).writeLong(expiryMillis);
    }
    if (getFormatVersion() > 2) {
      writer.writeLong(chainTimeLeadMillis);
    }
    writer.writeList(operations);
  }

  /** Each command has one encoding: the oldest format that can hold it. */
  private int getFormatVersion() {
    if (chainTimeLeadMillis > 0) {
      return 3;
    }
    return sequenceCount == 1 && expiryMillis == NO_EXPIRY ? 1 : 2;
  }
}
