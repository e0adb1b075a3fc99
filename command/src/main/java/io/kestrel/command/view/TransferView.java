package io.kestrel.command.view;

import io.kestrel.client.TransferReceipt;
import io.kestrel.command.AccountNumberSerializer;
import io.kestrel.command.Amounts;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.transfer.Transfer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.HexFormat;
import java.util.UUID;
import java.util.regex.Pattern;
import tools.jackson.databind.annotation.JsonSerialize;

/**
 * A recorded transfer as commands print it.
 *
 * @param time the chain time of its batch
 * @param amount a decimal string, since JSON readers round large numbers
 * @param reference the reference as UTF-8, with anything unprintable replaced
 */
public record TransferView(
    long position,
    String time,
    int bankId,
    UUID transferId,
    @JsonSerialize(using = AccountNumberSerializer.class) long payerAccount,
    @JsonSerialize(using = AccountNumberSerializer.class) long payeeAccount,
    String amount,
    String currency,
    String reference,
    String referenceHex,
    String result) {
  private static final Pattern UNPRINTABLE = Pattern.compile("[\\p{C}\\p{Zl}\\p{Zp}]");

  public static TransferView create(TransferReceipt receipt) {
    TransferEntry entry = receipt.getEntry();
    Transfer transfer = entry.transfer();
    return new TransferView(
        receipt.getPosition(),
        Instant.ofEpochMilli(entry.origin().timestampMillis()).toString(),
        entry.bankId(),
        transfer.id(),
        transfer.payerAccount(),
        transfer.payeeAccount(),
        Amounts.format(transfer.amount(), transfer.currency()),
        transfer.currency(),
        UNPRINTABLE
            .matcher(new String(transfer.reference(), StandardCharsets.UTF_8))
            .replaceAll("?"),
        HexFormat.of().formatHex(transfer.reference()),
        entry.result().getName());
  }

  /** Returns one line of text. */
  public String formatLine() {
    return "position %d: %s %s from account %d to %d, result %s, id %s%s"
        .formatted(
            position,
            amount,
            currency,
            payerAccount,
            payeeAccount,
            result,
            transferId,
            reference.isEmpty() ? "" : ", reference " + reference);
  }
}
