package io.kestrel.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.protocol.crypto.Sha256;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.UetrLinks;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The keys under which the ledger records a payment. Every interface derives them from a user's
 * identifier here. Changing a derivation would pay old files again.
 *
 * @param hasDerivedId whether both keys are derived from one text, so that {@code id} is no UETR
 */
public record PaymentKeys(UUID id, @Nullable UUID alternateId, boolean hasDerivedId) {
  /** Spreadsheets round numbers to this many digits. */
  public static final int MAX_NUMBER_DIGITS = 15;

  private static final int MAX_TRANSACTION_ID_LENGTH = 35;
  private static final Pattern UUID_FORM =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
  private static final Pattern UUID_DIGITS = Pattern.compile("\\p{XDigit}{32}");
  private static final Pattern NUMBER = Pattern.compile("0*([0-9]{1," + MAX_NUMBER_DIGITS + "})");
  private static final Pattern NAME = Pattern.compile("[A-Za-z][A-Za-z0-9._/-]{0,63}");

  public PaymentKeys(UUID id, @Nullable UUID alternateId) {
    this(id, alternateId, false);
  }

  /**
   * Returns the keys with which one transfer is submitted or cancelled under the identifier {@code
   * text}: its ID and, if the text can be a {@code TxId}, the key of that. The clients look up the
   * name key of a UUID as a former key.
   *
   * @throws IllegalArgumentException if {@link #findId} returns null
   */
  public static PaymentKeys parseId(String text) {
    UUID id = findId(text);
    if (id == null) {
      throw new IllegalArgumentException(
          "id=\"%.70s\", expected a UUID, up to %d digits, or a name such as PAY-0001"
              .formatted(text, MAX_NUMBER_DIGITS));
    }
    return isTransactionId(text)
        ? new PaymentKeys(id, deriveFromTransactionId(text), /* hasDerivedId= */ true)
        : new PaymentKeys(id, null);
  }

  /**
   * Returns whether {@code transfer} has the keys of a UUID without hyphens, in one letter case.
   */
  public static boolean hasUuidAsTransactionId(Transfer transfer) {
    UUID alternateId = transfer.alternateId();
    return alternateId != null && listTransactionKeys(transfer.id()).contains(alternateId);
  }

  /** Returns whether {@code transfer} has the keys of a sole {@code TxId} that spells a UUID. */
  public static boolean hasTransactionIdOfUuid(Transfer transfer) {
    UUID alternateId = transfer.alternateId();
    return alternateId != null && listTransactionKeys(alternateId).contains(transfer.id());
  }

  /** Returns the keys of the digits of {@code uuid} as a {@code TxId}, in lower and upper case. */
  static List<UUID> listTransactionKeys(UUID uuid) {
    String digits = uuid.toString().replace("-", "");
    return Stream.of(digits, digits.toUpperCase(Locale.ROOT))
        .distinct()
        .map(PaymentKeys::deriveFromTransactionId)
        .toList();
  }

  /**
   * Returns {@code key}.
   *
   * @throws IllegalArgumentException if a look-up would take {@code key} for the ID of a link
   */
  public static UUID requireUnreserved(UUID key) {
    if (UetrLinks.isLinkId(key.getMostSignificantBits())) {
      throw new IllegalArgumentException(
          "id=%s starts with the reserved prefix ff554554-524c-4b0, expected another UUID"
              .formatted(key));
    }
    return key;
  }

  /**
   * Returns the keys of an ISO 20022 transaction. A sole {@code TxId} that spells a UUID, in one
   * letter case, has that UUID as its alternate ID.
   *
   * @throws IllegalArgumentException if both arguments are null, or {@code transactionId} is
   *     invalid
   */
  public static PaymentKeys createForTransaction(
      @Nullable UUID uetr, @Nullable String transactionId) {
    UUID key = transactionId == null ? null : deriveFromTransactionId(transactionId);
    if (uetr != null) {
      return new PaymentKeys(uetr, uetr.equals(key) ? null : key);
    }
    if (transactionId == null || key == null) {
      throw new IllegalArgumentException("uetr and transactionId are missing, expected either");
    }
    UUID uuid = UuidSpellings.findUuid(transactionId);
    return uuid != null && listTransactionKeys(uuid).contains(key)
        ? new PaymentKeys(key, uuid, /* hasDerivedId= */ true)
        : new PaymentKeys(key, null);
  }

  /** Returns every key that {@code text} can mean, for a look-up. That of an ID is the first. */
  public static List<UUID> listKeys(String text) {
    List<UUID> keys = new ArrayList<>();
    UUID uuid = findUuid(text);
    if (uuid != null) {
      keys.add(uuid);
    }
    // Files of releases before 0.4.0 paid a UUID without hyphens as a name or a number.
    UUID nameKey = UUID_FORM.matcher(text).matches() ? null : findNameKey(text);
    if (nameKey != null) {
      keys.add(nameKey);
    }
    if (isTransactionId(text.strip())) {
      keys.add(deriveFromTransactionId(text));
    }
    return keys;
  }

  /**
   * Returns the transfer ID of a UUID, a number or a name, or null for other text. Letter case, a
   * UUID's hyphens and a number's leading zeros do not count. A number that is padded to 32 digits
   * has two readings, and gives null.
   */
  public static @Nullable UUID findId(String text) {
    UUID uuid = findUuid(text);
    if (uuid == null) {
      return findNameKey(text);
    }
    return NUMBER.matcher(text).matches() ? null : uuid;
  }

  /**
   * Returns the UUID that {@code text} spells, with all of its hyphens or none, or null.
   *
   * @throws IllegalArgumentException as {@link #requireUnreserved} does
   */
  public static @Nullable UUID findUuid(String text) {
    if (UUID_FORM.matcher(text).matches()) {
      return requireUnreserved(UUID.fromString(text));
    }
    return UUID_DIGITS.matcher(text).matches() ? requireUnreserved(parseDigits(text)) : null;
  }

  /**
   * Returns the key under which release 0.1.0 paid a CSV row that had {@code id} without its
   * hyphens, which it hashed as a name. Returns null if that text is no name, as for 5 in 8 random
   * UUIDs.
   */
  public static @Nullable UUID findFirstReleaseKey(UUID id) {
    boolean startsWithLetter = (id.getMostSignificantBits() >>> 60) >= 0xa;
    return startsWithLetter ? findNameKey(id.toString().replace("-", "")) : null;
  }

  /** Returns the UUID that {@code text} spells without hyphens, be it reserved or not, or null. */
  public static @Nullable UUID findDigitsUuid(String text) {
    return UUID_DIGITS.matcher(text).matches() ? parseDigits(text) : null;
  }

  private static UUID parseDigits(String text) {
    return new UUID(
        HexFormat.fromHexDigitsToLong(text, 0, 16), HexFormat.fromHexDigitsToLong(text, 16, 32));
  }

  private static @Nullable UUID findNameKey(String text) {
    Matcher number = NUMBER.matcher(text);
    if (number.matches()) {
      return deriveKey("id", number.group(1));
    }
    return NAME.matcher(text).matches() ? deriveKey("id", text.toUpperCase(Locale.ROOT)) : null;
  }

  /**
   * Returns the key of an ISO 20022 {@code TxId}, in which letter case counts.
   *
   * @throws IllegalArgumentException unless {@code transactionId} has 1 to 35 characters
   */
  public static UUID deriveFromTransactionId(String transactionId) {
    String text = transactionId.strip();
    if (!isTransactionId(text)) {
      throw new IllegalArgumentException(
          "TxId=\"%.70s\", expected 1 to %d characters".formatted(text, MAX_TRANSACTION_ID_LENGTH));
    }
    return deriveKey("txid", text);
  }

  private static boolean isTransactionId(String text) {
    return !text.isEmpty() && text.codePointCount(0, text.length()) <= MAX_TRANSACTION_ID_LENGTH;
  }

  /** Returns the first 16 bytes of the SHA-256 of {@code kestrel/file/v1/KIND:TEXT}. */
  public static UUID deriveKey(String kind, String text) {
    ByteBuffer hash =
        ByteBuffer.wrap(
            Sha256.getThreadDigest()
                .digest(("kestrel/file/v1/" + kind + ":" + text).getBytes(UTF_8)));
    return new UUID(hash.getLong(), hash.getLong());
  }

  /** Returns {@code id}, and then {@code alternateId} if there is one. */
  public List<UUID> toList() {
    return alternateId == null ? List.of(id) : List.of(id, alternateId);
  }
}
