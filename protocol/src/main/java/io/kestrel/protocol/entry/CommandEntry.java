package io.kestrel.protocol.entry;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.SignedCommand;
import java.util.concurrent.TimeUnit;

/**
 * An authenticated command with its result. A command that failed changed nothing but its scope's
 * sequence number.
 *
 * @param failedOperationIndex the operation that caused {@code result}; 0 if that is OK
 * @param lagDayCount the UTC days by which the origin's time is behind the network time; 0 unless
 *     {@code result} is OK, and before rules version 5
 */
public record CommandEntry(
    EntryOrigin origin,
    SignedCommand signedCommand,
    ResultCode result,
    int failedOperationIndex,
    int lagDayCount)
    implements Entry {
  public static final int MAX_LAG_DAY_COUNT = 0xffff;

  public CommandEntry(
      EntryOrigin origin,
      SignedCommand signedCommand,
      ResultCode result,
      int failedOperationIndex) {
    this(origin, signedCommand, result, failedOperationIndex, 0);
  }

  static CommandEntry decodeFields(EntryOrigin origin, ByteReader reader) {
    SignedCommand signedCommand = SignedCommand.decode(reader);
    ResultCode result = ResultCode.decode(reader);
    return result == ResultCode.OK
        ? new CommandEntry(origin, signedCommand, result, 0, reader.readShort())
        : new CommandEntry(origin, signedCommand, result, reader.readShort());
  }

  /** Returns the start of the network time's day if that is after the origin's time; else 0. */
  public long getMinNetworkTimeMillis() {
    return lagDayCount == 0
        ? 0
        : TimeUnit.DAYS.toMillis(
            TimeUnit.MILLISECONDS.toDays(origin.timestampMillis()) + lagDayCount);
  }

  @Override
  public EntryKind getKind() {
    return EntryKind.COMMAND;
  }

  public Command getCommand() {
    return signedCommand.command();
  }

  @Override
  public void encode(ByteWriter writer) {
    EntryLayout.writePrefix(writer, getKind(), origin);
    writer.write(signedCommand).write(result);
    writer.writeShort(result == ResultCode.OK ? lagDayCount : failedOperationIndex);
  }
}
