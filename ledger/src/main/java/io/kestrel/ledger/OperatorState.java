package io.kestrel.ledger;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.genesis.OperatorSet;
import io.kestrel.protocol.genesis.Rules;
import java.util.ArrayList;
import java.util.List;

/**
 * The operators of one scope and the progress of their commands.
 *
 * @param recentCommands oldest first. They cover every sequence number that a command which is
 *     still valid could have taken, so none executes twice.
 */
public record OperatorState(
    OperatorSet operators, long nextSequence, List<RecentCommand> recentCommands) {
  private static final int RULES_1_RECENT_COUNT = 64;

  /**
   * A recorded command.
   *
   * @param hash {@link Hash#ZERO} if it executed under rules version 1, whose state has no hashes
   * @param withdrawnHashes the commands that it voided
   */
  public record RecentCommand(long position, Hash hash, List<Hash> withdrawnHashes) {
    private RecentCommand(long position) {
      this(position, Hash.ZERO, List.of());
    }

    private static RecentCommand decode(ByteReader reader, int formatVersion) {
      long position = reader.readLong();
      return formatVersion == 1
          ? new RecentCommand(position)
          : new RecentCommand(
              position,
              Hash.decode(reader),
              reader.readList(Command.MAX_OPERATION_COUNT, Hash::decode));
    }

    private void encode(ByteWriter writer, int formatVersion) {
      writer.writeLong(position);
      if (formatVersion >= 2) {
        writer.write(hash).writeList(withdrawnHashes);
      }
    }
  }

  public OperatorState {
    recentCommands = List.copyOf(recentCommands);
  }

  static OperatorState createInitial(OperatorSet operators) {
    return new OperatorState(operators, 0, List.of());
  }

  static OperatorState decode(ByteReader reader, int formatVersion) {
    return new OperatorState(
        OperatorSet.decode(reader),
        reader.readNonNegativeLong("nextSequence"),
        reader.readList(
            Command.MAX_SEQUENCE_COUNT, source -> RecentCommand.decode(source, formatVersion)));
  }

  public long getFirstRecentSequence() {
    return nextSequence - recentCommands.size();
  }

  /** Returns the entry of the recent command {@code sequence}, or {@link Entry#NO_POSITION}. */
  public long findCommandPosition(long sequence) {
    long firstSequence = getFirstRecentSequence();
    return sequence < firstSequence || sequence >= nextSequence
        ? Entry.NO_POSITION
        : recentCommands.get((int) (sequence - firstSequence)).position();
  }

  /** Returns the entry of the recent command with {@code hash}, or {@link Entry#NO_POSITION}. */
  public long findCommandPosition(Hash hash) {
    return recentCommands.stream()
        .filter(recent -> recent.hash().equals(hash))
        .mapToLong(RecentCommand::position)
        .findFirst()
        .orElse(Entry.NO_POSITION);
  }

  boolean isWithdrawn(Hash hash) {
    return recentCommands.stream().anyMatch(recent -> recent.withdrawnHashes().contains(hash));
  }

  OperatorState withOperators(OperatorSet newOperators) {
    return new OperatorState(newOperators, nextSequence, recentCommands);
  }

  OperatorState withCommand(RecentCommand command, int rulesVersion) {
    boolean hasHashes = new Rules(rulesVersion).hasPendingCommands();
    List<RecentCommand> commands = new ArrayList<>(recentCommands);
    commands.add(hasHashes ? command : new RecentCommand(command.position()));
    if (commands.size() > (hasHashes ? Command.MAX_SEQUENCE_COUNT : RULES_1_RECENT_COUNT)) {
      commands.removeFirst();
    }
    return new OperatorState(operators, nextSequence + 1, commands);
  }

  void encode(ByteWriter writer, int formatVersion) {
    writer.write(operators).writeLong(nextSequence).writeInt(recentCommands.size());
    recentCommands.forEach(command -> command.encode(writer, formatVersion));
  }
}
