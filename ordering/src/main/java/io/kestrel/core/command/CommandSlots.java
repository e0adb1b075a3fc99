package io.kestrel.core.command;

import io.kestrel.core.chain.ViewHolder;
import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.crypto.Hash;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tells which commands are worth ordering. Each sequence number of a scope yields one entry at
 * most, so a command is redundant once the own chain holds another for its slot.
 */
public final class CommandSlots {
  /** A correct member's largest command, with 16 keys, has less than a quarter of this. */
  static final int MAX_REPLICA_COMMAND_BYTES = 4 << 10;

  /** One sequence number of a scope, or the hash of a command that may take any of several. */
  public record Slot(Scope scope, long sequence, @Nullable Hash commandHash) {}

  private final ViewHolder views;
  private final int clusterId;

  /** The slots of valid commands in the own chain, until their batches execute. */
  private final Map<Slot, Long> certifiedHeights = new HashMap<>();

  public CommandSlots(int clusterId, ViewHolder views) {
    this.views = views;
    this.clusterId = clusterId;
  }

  /**
   * Returns the slot of a command that a next batch at {@code timestampMillis} could add an entry
   * with, or else null.
   */
  public @Nullable Slot findFreeSlot(EncodedCommand encoded, long timestampMillis) {
    Slot slot = decodeSlot(encoded);
    removeExecuted();
    return slot == null
            || (slot.scope() instanceof Scope.ReplicaScope
                && encoded.bytes().length > MAX_REPLICA_COMMAND_BYTES)
            || certifiedHeights.containsKey(slot)
            || views.getLedger().findCommandError(encoded, timestampMillis) != null
        ? null
        : slot;
  }

  /** Returns whether the own chain holds a valid command that has not executed in {@code slot}. */
  boolean isCertified(@Nullable Slot slot) {
    removeExecuted();
    return certifiedHeights.containsKey(slot);
  }

  private void removeExecuted() {
    certifiedHeights.values().removeIf(height -> height <= views.getExecutedHeight(clusterId));
  }

  void addCertified(List<EncodedCommand> commands, long height, long timestampMillis) {
    for (EncodedCommand command : commands) {
      Slot slot = findFreeSlot(command, timestampMillis);
      if (slot != null) {
        certifiedHeights.put(slot, height);
      }
    }
  }

  /** Returns null for a malformed command. */
  static @Nullable Slot decodeSlot(EncodedCommand encoded) {
    Command command = decodeCommand(encoded);
    return command == null ? null : getSlot(command);
  }

  static Slot getSlot(Command command) {
    return new Slot(
        command.scope(),
        command.sequence(),
        command.sequenceCount() == 1 ? null : command.computeHash());
  }

  /** Returns null for a malformed command. */
  static @Nullable Command decodeCommand(EncodedCommand encoded) {
    try {
      return SignedCommand.fromEncodedCommand(encoded).command();
    } catch (DecodeException _) {
      return null;
    }
  }
}
