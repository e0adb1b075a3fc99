package io.kestrel.gateway;

import io.kestrel.client.PaymentKeys;
import java.math.BigDecimal;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Random;
import java.util.Set;
import java.util.UUID;

/**
 * One attempt to pay an invoice, under one set of IDs. Its amount in cents, modulo {@link
 * #EDIT_CENTS}, is the invoice's number.
 */
final class ModelPayment {
  static final int EDIT_CENTS = 100;
  static final long PAYER_ACCOUNT = 100;

  /** The identifier that every form has until one with all identifiers gets a final answer. */
  enum Kind {
    NAME,
    UUID,
    UETR,
    TX_ID
  }

  enum Answer {
    PAID,
    /** Failed or cancelled. The next step is a new attempt. */
    NEVER_PAID,
    CONFLICT,
    NOT_RECORDED,
    /** Pending, refused or unknown. */
    OPEN
  }

  /** What one call states. {@code id} or {@code transactionId} may be null. */
  record Form(
      ModelPayment payment,
      String id,
      String transactionId,
      long payeeAccount,
      long amount,
      String note) {
    String formatAmount() {
      return BigDecimal.valueOf(amount, 2).toPlainString();
    }
  }

  final int invoiceNumber;
  final Kind kind;
  final UUID uuid;
  final String name;
  final long payeeAccount;
  final Set<Answer> answers = EnumSet.noneOf(Answer.class);
  boolean isEdited;
  boolean hasLinkedIds;

  ModelPayment(int invoiceNumber, Random random) {
    this.invoiceNumber = invoiceNumber;
    kind = Kind.values()[random.nextInt(Kind.values().length)];
    uuid = UUID.fromString("%08x-5d4a-4b6f-9a7c-0e1d2c3b4a59".formatted(random.nextInt()));
    name = "PAY-" + random.nextInt(1_000_000, Integer.MAX_VALUE);
    payeeAccount = random.nextInt(6) == 0 ? 999 : 200;
  }

  Form drawForm(Random random) {
    boolean editsAmount = random.nextInt(16) == 0;
    boolean editsNote = random.nextInt(16) == 0;
    isEdited |= editsAmount || editsNote;
    boolean hasAllIds = random.nextBoolean();
    boolean keepsUetr = hasLinkedIds ? random.nextBoolean() : kind == Kind.UETR;
    String spelling =
        kind == Kind.NAME ? name : uuid.toString().replace("-", random.nextBoolean() ? "-" : "");
    spelling =
        random.nextBoolean()
            ? spelling.toUpperCase(Locale.ROOT)
            : spelling.toLowerCase(Locale.ROOT);
    return new Form(
        this,
        !isTransaction() || hasAllIds || keepsUetr ? spelling : null,
        isTransaction() && (hasAllIds || !keepsUetr) ? name : null,
        payeeAccount,
        invoiceNumber + (editsAmount ? EDIT_CENTS : 0),
        editsNote ? "07.01.2027" : "2027-01-07");
  }

  /** Returns an identifier that must lead to the payment's outcome. */
  String drawLookupId(Random random) {
    boolean usesName =
        hasLinkedIds ? random.nextBoolean() : (kind == Kind.NAME || kind == Kind.TX_ID);
    return usesName ? name : uuid.toString();
  }

  boolean isTransaction() {
    return kind == Kind.UETR || kind == Kind.TX_ID;
  }

  boolean isFinal() {
    return answers.contains(Answer.PAID) || answers.contains(Answer.NEVER_PAID);
  }

  boolean hasKey(UUID key) {
    return key.equals(uuid) || PaymentKeys.listKeys(name).contains(key);
  }

  @Override
  public String toString() {
    return "invoice %d (%s, %s, %s)".formatted(invoiceNumber, kind, uuid, name);
  }
}
