package io.kestrel.protocol.transfer;

import io.kestrel.protocol.codec.BigEndian;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.SigningContext;
import java.util.Arrays;
import java.util.UUID;

/** Reads the fields of an encoded {@link Transfer} at {@code offset} of a validated buffer. */
public final class TransferLayout {
  /** The size of a transfer with an empty reference. */
  public static final int MIN_SIZE = 44;

  private static final int CURRENCY_OFFSET = 40;
  private static final int REFERENCE_LENGTH_OFFSET = 43;

  /** In place of the reference's length, this introduces the fields below. */
  private static final int EXTENSION_MARKER = 0xff;

  private static final int KIND_OFFSET = 44;
  private static final int FLAGS_OFFSET = 45;
  private static final int EXTENDED_REFERENCE_LENGTH_OFFSET = 46;
  private static final int OPTIONAL_FIELDS_OFFSET = 47;
  private static final int UUID_SIZE = 16;

  /** In a group's action, after its size, its expiry and the number of legs. */
  private static final int FIRST_LEG_OFFSET = 16;

  /** The last of these bytes is the length of the leg's reference, which follows. */
  private static final int MIN_LEG_SIZE = 28;

  private static final int HAS_ALTERNATE_ID = 1;
  private static final int HAS_DETAILS_HASH = 2;
  private static final int HAS_FILE_HASH = 4;
  private static final int HAS_DERIVED_ID = 8;

  /** An upper bound of the size of any transfer but a group. */
  public static final int MAX_SIZE =
      OPTIONAL_FIELDS_OFFSET
          + UUID_SIZE
          + Hash.SIZE
          + Transfer.MAX_REFERENCE_BYTES
          + ReservationRef.SIZE;

  private TransferLayout() {}

  /** Moves {@code reader} past one transfer, or throws {@link DecodeException}. */
  public static void skipValidated(ByteReader reader) {
    int offset = reader.getOffset();
    reader.skip(REFERENCE_LENGTH_OFFSET);
    int referenceLength = reader.readByte();
    int currencyCode = getCurrencyCode(reader.getBuffer(), offset);
    if (!CurrencyCodes.isValid(currencyCode)) {
      throw new DecodeException(
          "currency=0x%06x, expected three letters A-Z".formatted(currencyCode));
    }
    if (referenceLength == EXTENSION_MARKER) {
      reader.readValidated(() -> readExtension(reader, offset));
      return;
    }
    if (referenceLength > Transfer.MAX_REFERENCE_BYTES) {
      throw new DecodeException(
          "reference has %d bytes, expected at most %d"
              .formatted(referenceLength, Transfer.MAX_REFERENCE_BYTES));
    }
    reader.skip(referenceLength);
  }

  public static long getIdHigh(byte[] buffer, int offset) {
    return BigEndian.getLong(buffer, offset);
  }

  public static long getIdLow(byte[] buffer, int offset) {
    return BigEndian.getLong(buffer, offset + 8);
  }

  public static long getPayerAccount(byte[] buffer, int offset) {
    return BigEndian.getLong(buffer, offset + 16);
  }

  public static long getPayeeAccount(byte[] buffer, int offset) {
    return BigEndian.getLong(buffer, offset + 24);
  }

  public static long getAmount(byte[] buffer, int offset) {
    return BigEndian.getLong(buffer, offset + 32);
  }

  /** Returns the currency in the packed form of {@link CurrencyCodes}. */
  public static int getCurrencyCode(byte[] buffer, int offset) {
    int start = offset + CURRENCY_OFFSET;
    return (buffer[start] & 0xff) << 16
        | (buffer[start + 1] & 0xff) << 8
        | (buffer[start + 2] & 0xff);
  }

  /** Returns {@link Transfer#isPlain}. */
  public static boolean isPlain(byte[] buffer, int offset) {
    return buffer[offset + REFERENCE_LENGTH_OFFSET] != (byte) EXTENSION_MARKER;
  }

  public static TransferKind getKind(byte[] buffer, int offset) {
    return isPlain(buffer, offset)
        ? TransferKind.PAYMENT
        : TransferKind.getByTag(buffer[offset + KIND_OFFSET] & 0xff);
  }

  public static int getSize(byte[] buffer, int offset) {
    int referenceLength = buffer[offset + REFERENCE_LENGTH_OFFSET] & 0xff;
    return referenceLength == EXTENSION_MARKER
        ? getExtendedSize(buffer, offset)
        : MIN_SIZE + referenceLength;
  }

  /** Returns the number of keys that voters mark: 1 or 2, or 0 for a kind that no bank submits. */
  public static int getKeyCount(byte[] buffer, int offset) {
    if (isPlain(buffer, offset)) {
      return 1;
    }
    TransferKind kind = getKind(buffer, offset);
    if (kind == TransferKind.RETURN || hasFlag(buffer, offset, HAS_ALTERNATE_ID)) {
      return Transfer.MAX_KEY_COUNT;
    }
    return kind.isSubmitted() ? 1 : 0;
  }

  /** Returns {@link Transfer#hasUetr}. */
  public static boolean hasUetr(byte[] buffer, int offset) {
    return !isPlain(buffer, offset)
        && hasFlag(buffer, offset, HAS_ALTERNATE_ID)
        && !hasFlag(buffer, offset, HAS_DERIVED_ID);
  }

  /** Returns one of the {@link #getKeyCount} keys of a transfer that {@code bankId} submits. */
  public static TransferKey getKey(byte[] buffer, int offset, int bankId, int keyIndex) {
    if (keyIndex > 0 && getKind(buffer, offset) == TransferKind.RETURN) {
      int actionOffset = getActionOffset(buffer, offset);
      return TransferKey.createReturnKey(
          bankId,
          BigEndian.getLong(buffer, actionOffset),
          BigEndian.getInt(buffer, actionOffset + 2 * Long.BYTES));
    }
    int idOffset = keyIndex == 0 ? offset : offset + OPTIONAL_FIELDS_OFFSET;
    return new TransferKey(bankId, getIdHigh(buffer, idOffset), getIdLow(buffer, idOffset));
  }

  /** Returns {@link Action.Reservation#deadlineMillis} of a reservation. */
  public static long getDeadlineMillis(byte[] buffer, int offset) {
    return BigEndian.getLong(buffer, getActionOffset(buffer, offset));
  }

  /** Returns {@link ReservationRef#id} of a commit, rejection or expiry. */
  public static UUID getReservationId(byte[] buffer, int offset) {
    int idOffset = getActionOffset(buffer, offset) + Long.BYTES;
    return new UUID(getIdHigh(buffer, idOffset), getIdLow(buffer, idOffset));
  }

  /** Returns {@link ReservationRef#position} of a commit, rejection or expiry. */
  public static long getReservationPosition(byte[] buffer, int offset) {
    return BigEndian.getLong(buffer, getActionOffset(buffer, offset));
  }

  /** Returns {@link ReservationRef#amount} of a commit, rejection or expiry. */
  public static long getReservedAmount(byte[] buffer, int offset) {
    return BigEndian.getLong(buffer, getActionOffset(buffer, offset) + Long.BYTES + UUID_SIZE);
  }

  /** Returns the number of a group's legs, or 0 for any other kind. */
  public static int getLegCount(byte[] buffer, int offset) {
    return getKind(buffer, offset) == TransferKind.GROUP
        ? BigEndian.getInt(buffer, getActionOffset(buffer, offset) + Integer.BYTES + Long.BYTES)
        : 0;
  }

  /** Writes the payer and the payee account of each leg of a group from {@code firstIndex} on. */
  public static void copyLegAccounts(byte[] buffer, int offset, long[] accounts, int firstIndex) {
    int legOffset = getActionOffset(buffer, offset) + FIRST_LEG_OFFSET;
    int endIndex = firstIndex + 2 * getLegCount(buffer, offset);
    for (int index = firstIndex; index < endIndex; index += 2) {
      accounts[index] = BigEndian.getLong(buffer, legOffset);
      accounts[index + 1] = BigEndian.getLong(buffer, legOffset + Long.BYTES);
      legOffset += MIN_LEG_SIZE + (buffer[legOffset + MIN_LEG_SIZE - 1] & 0xff);
    }
  }

  /** Returns false if the transfer is a group of {@code bankId} with an invalid co-signature. */
  public static boolean hasValidCoSignatures(
      SigningContext signing, byte[] buffer, int offset, int bankId) {
    if (getKind(buffer, offset) != TransferKind.GROUP) {
      return true;
    }
    Transfer transfer = readTransfer(buffer, offset);
    return ((Group) transfer.action()).hasValidSignatures(signing, bankId, transfer.id());
  }

  public static Hash computeHash(byte[] buffer, int offset) {
    return Hash.compute(Domain.TRANSFER, buffer, offset, getSize(buffer, offset));
  }

  public static Transfer readTransfer(byte[] buffer, int offset) {
    if (!isPlain(buffer, offset)) {
      int start = offset + KIND_OFFSET;
      return readExtension(new ByteReader(buffer, start, buffer.length - start), offset);
    }
    return new Transfer(
        new UUID(getIdHigh(buffer, offset), getIdLow(buffer, offset)),
        getPayerAccount(buffer, offset),
        getPayeeAccount(buffer, offset),
        getAmount(buffer, offset),
        CurrencyCodes.format(getCurrencyCode(buffer, offset)),
        Arrays.copyOfRange(buffer, offset + MIN_SIZE, offset + getSize(buffer, offset)));
  }

  static void writeTransfer(ByteWriter writer, Transfer transfer) {
    writer.writeUuid(transfer.id()).writeLong(transfer.payerAccount());
    writer.writeLong(transfer.payeeAccount()).writeLong(transfer.amount());
    CurrencyCodes.encode(writer, transfer.currency());
    if (!transfer.isPlain()) {
      writer
          .writeByte(EXTENSION_MARKER)
          .writeEnum(transfer.getKind())
          .writeByte(computeFlags(transfer));
    }
    writer.writeByte(transfer.reference().length);
    if (transfer.alternateId() != null) {
      writer.writeUuid(transfer.alternateId());
    }
    if (transfer.detailsHash() != null) {
      writer.write(transfer.detailsHash());
    }
    if (transfer.fileHash() != null) {
      writer.writeUuid(transfer.fileHash());
    }
    writer.writeRaw(transfer.reference()).write(transfer.action());
  }

  static int computeFlags(Transfer transfer) {
    return (transfer.alternateId() == null ? 0 : HAS_ALTERNATE_ID)
        | (transfer.detailsHash() == null ? 0 : HAS_DETAILS_HASH)
        | (transfer.fileHash() == null ? 0 : HAS_FILE_HASH)
        | (transfer.hasDerivedId() ? HAS_DERIVED_ID : 0);
  }

  /** Reads the transfer at {@code offset} of the buffer of {@code reader}, which is at its kind. */
  private static Transfer readExtension(ByteReader reader, int offset) {
    byte[] buffer = reader.getBuffer();
    TransferKind kind = TransferKind.getByTag(reader.readByte());
    int flags = reader.readByte();
    int referenceLength = reader.readByte();
    UUID alternateId = (flags & HAS_ALTERNATE_ID) == 0 ? null : reader.readUuid();
    Hash detailsHash = (flags & HAS_DETAILS_HASH) == 0 ? null : Hash.decode(reader);
    UUID fileHash = (flags & HAS_FILE_HASH) == 0 ? null : reader.readUuid();
    Transfer transfer =
        new Transfer(
            new UUID(getIdHigh(buffer, offset), getIdLow(buffer, offset)),
            getPayerAccount(buffer, offset),
            getPayeeAccount(buffer, offset),
            getAmount(buffer, offset),
            CurrencyCodes.format(getCurrencyCode(buffer, offset)),
            reader.readRaw(referenceLength),
            alternateId,
            detailsHash,
            fileHash,
            (flags & HAS_DERIVED_ID) != 0,
            readAction(reader, kind));
    if (flags != computeFlags(transfer) || transfer.isPlain()) {
      throw new DecodeException(
          "transfer flags=%d, expected 0 to 15, and not 0 for a payment".formatted(flags));
    }
    return transfer;
  }

  private static Action readAction(ByteReader reader, TransferKind kind) {
    return switch (kind) {
      case PAYMENT -> Action.PAYMENT;
      case CANCELLATION -> Action.CANCELLATION;
      case MIGRATION -> new Action.Migration(reader.readEnum(KeyPolicy.values()));
      case RESERVATION -> new Action.Reservation(reader.readLong());
      case COMMIT -> new Action.Commit(ReservationRef.decode(reader));
      case REJECTION -> new Action.Rejection(ReservationRef.decode(reader));
      case EXPIRY -> new Action.Expiry(ReservationRef.decode(reader));
      case RETURN ->
          new Action.Return(
              reader.readLong(), reader.readLong(), reader.readInt(), reader.readLong());
      case GROUP -> Group.decode(reader);
      case LEG ->
          new Action.Leg(
              reader.readNonNegativeInt("submitterBankId"),
              reader.readUuid(),
              reader.readShort(),
              reader.readShort());
    };
  }

  private static int getExtendedSize(byte[] buffer, int offset) {
    int actionOffset = getActionOffset(buffer, offset);
    int actionSize =
        switch (getKind(buffer, offset)) {
          case PAYMENT, CANCELLATION -> 0;
          case MIGRATION -> 1;
          case RESERVATION -> Long.BYTES;
          case COMMIT, REJECTION, EXPIRY -> ReservationRef.SIZE;
          case RETURN -> Action.Return.SIZE;
          case GROUP -> Integer.BYTES + BigEndian.getInt(buffer, actionOffset);
          case LEG -> Action.Leg.SIZE;
        };
    return actionOffset + actionSize - offset;
  }

  private static int getActionOffset(byte[] buffer, int offset) {
    return offset
        + OPTIONAL_FIELDS_OFFSET
        + (hasFlag(buffer, offset, HAS_ALTERNATE_ID) ? UUID_SIZE : 0)
        + (hasFlag(buffer, offset, HAS_DETAILS_HASH) ? Hash.SIZE : 0)
        + (hasFlag(buffer, offset, HAS_FILE_HASH) ? UUID_SIZE : 0)
        + (buffer[offset + EXTENDED_REFERENCE_LENGTH_OFFSET] & 0xff);
  }

  private static boolean hasFlag(byte[] buffer, int offset, int flag) {
    return (buffer[offset + FLAGS_OFFSET] & flag) != 0;
  }
}
