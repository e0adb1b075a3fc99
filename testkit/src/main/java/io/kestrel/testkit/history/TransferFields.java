package io.kestrel.testkit.history;

import io.kestrel.protocol.transfer.CurrencyCodes;
import io.kestrel.protocol.transfer.Transfer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.UUID;

/**
 * A transfer and its bank in fixed-width fields. The reference is represented by its length, since
 * the runner derives its bytes from the ID.
 */
public record TransferFields(
    int bankId,
    long idHigh,
    long idLow,
    long payerAccount,
    long payeeAccount,
    long amount,
    int currencyCode,
    int referenceLength) {

  public static TransferFields create(int bankId, Transfer transfer) {
    return new TransferFields(
        bankId,
        transfer.id().getMostSignificantBits(),
        transfer.id().getLeastSignificantBits(),
        transfer.payerAccount(),
        transfer.payeeAccount(),
        transfer.amount(),
        CurrencyCodes.parse(transfer.currency()),
        transfer.reference().length);
  }

  public UUID getId() {
    return new UUID(idHigh, idLow);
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
        referenceLength);
  }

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
