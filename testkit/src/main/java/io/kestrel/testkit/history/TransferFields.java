package io.kestrel.testkit.history;

import io.kestrel.protocol.transfer.CurrencyCodes;
import io.kestrel.protocol.transfer.Group;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKind;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.UUID;

/**
 * A transfer and its bank in fixed-width fields. The reference is represented by its length, since
 * the runner derives its bytes from the ID. A group is represented by its first leg.
 */
public record TransferFields(
    int bankId,
    long idHigh,
    long idLow,
    long payerAccount,
    long payeeAccount,
    long amount,
    int currencyCode,
    int referenceLength,
    TransferKind kind) {
  /** Creates a payment. */
  public TransferFields(
      int bankId,
      long idHigh,
      long idLow,
      long payerAccount,
      long payeeAccount,
      long amount,
      int currencyCode,
      int referenceLength) {
    this(
        bankId,
        idHigh,
        idLow,
        payerAccount,
        payeeAccount,
        amount,
        currencyCode,
        referenceLength,
        TransferKind.PAYMENT);
  }

  public static TransferFields create(int bankId, Transfer transfer) {
    Transfer movement =
        transfer.action() instanceof Group group
            ? group.createLegTransfer(bankId, transfer.id(), 0)
            : transfer;
    return new TransferFields(
        bankId,
        transfer.id().getMostSignificantBits(),
        transfer.id().getLeastSignificantBits(),
        movement.payerAccount(),
        movement.payeeAccount(),
        movement.amount(),
        CurrencyCodes.parse(movement.currency()),
        movement.reference().length,
        transfer.getKind());
  }

  public UUID getId() {
    return new UUID(idHigh, idLow);
  }

  public TransferFields replaceKind(TransferKind newKind) {
    return new TransferFields(
        bankId,
        idHigh,
        idLow,
        payerAccount,
        payeeAccount,
        amount,
        currencyCode,
        referenceLength,
        newKind);
  }

  public TransferFields replaceAmount(long newAmount) {
    return new TransferFields(
        bankId,
        idHigh,
        idLow,
        payerAccount,
        payeeAccount,
        newAmount,
        currencyCode,
        referenceLength,
        kind);
  }

  /** Returns the payment with these fields, whatever {@link #kind} is. */
  public Transfer toTransfer() {
    // Temurin 25.0.3 miscompiles a loop that derives the bytes; see journal/divergence.md.
    String digits = HexFormat.of().toHexDigits(idHigh ^ idLow);
    byte[] reference =
        Arrays.copyOf(
            digits
                .repeat(Math.ceilDiv(referenceLength, digits.length()))
                .getBytes(StandardCharsets.US_ASCII),
            referenceLength);
    return new Transfer(
        getId(), payerAccount, payeeAccount, amount, CurrencyCodes.format(currencyCode), reference);
  }
}
