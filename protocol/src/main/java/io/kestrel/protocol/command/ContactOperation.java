package io.kestrel.protocol.command;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.directory.MailboxEntry;
import io.kestrel.protocol.directory.SignedEncryptionKey;
import io.kestrel.protocol.transfer.Action;
import org.jspecify.annotations.Nullable;

/** A change of what banks need to exchange messages. */
public sealed interface ContactOperation extends RegistryOperation {
  /** Replaces a bank's encryption key. With null, the bank receives no more messages. */
  record SetEncryptionKey(int bankId, @Nullable SignedEncryptionKey signedKey)
      implements ContactOperation {
    public SetEncryptionKey {
      Arguments.requireNonNegative("bankId", bankId);
    }

    static SetEncryptionKey decodeFields(ByteReader reader) {
      return new SetEncryptionKey(
          reader.readInt(), reader.readOptional(SignedEncryptionKey::decode));
    }

    @Override
    public OperationType getType() {
      return OperationType.SET_ENCRYPTION_KEY;
    }

    @Override
    public void encodeFields(ByteWriter writer) {
      writer.writeInt(bankId).writeOptional(signedKey);
    }
  }

  /** Makes payers reserve for a bank, which answers within this time. With 0, they pay at once. */
  record SetAcceptanceTime(int bankId, long acceptanceMillis) implements ContactOperation {
    public SetAcceptanceTime {
      Arguments.requireNonNegative("bankId", bankId);
      Arguments.requireInRange(
          "acceptanceMillis", acceptanceMillis, 0, Action.Reservation.MAX_DURATION_MILLIS);
    }

    static SetAcceptanceTime decodeFields(ByteReader reader) {
      return new SetAcceptanceTime(reader.readInt(), reader.readLong());
    }

    @Override
    public OperationType getType() {
      return OperationType.SET_ACCEPTANCE_TIME;
    }

    @Override
    public void encodeFields(ByteWriter writer) {
      writer.writeInt(bankId).writeLong(acceptanceMillis);
    }
  }

  /** Lists or replaces a region's mailbox. */
  record SetMailbox(MailboxEntry mailbox) implements ContactOperation {
    static SetMailbox decodeFields(ByteReader reader) {
      return new SetMailbox(MailboxEntry.decode(reader));
    }

    @Override
    public OperationType getType() {
      return OperationType.SET_MAILBOX;
    }

    @Override
    public void encodeFields(ByteWriter writer) {
      writer.write(mailbox);
    }
  }

  /** Removes a region's mailbox, if it has one. */
  record RemoveMailbox(int clusterId) implements ContactOperation {
    public RemoveMailbox {
      Arguments.requireClusterId("clusterId", clusterId);
    }

    static RemoveMailbox decodeFields(ByteReader reader) {
      return new RemoveMailbox(reader.readShort());
    }

    @Override
    public OperationType getType() {
      return OperationType.REMOVE_MAILBOX;
    }

    @Override
    public void encodeFields(ByteWriter writer) {
      writer.writeShort(clusterId);
    }
  }
}
