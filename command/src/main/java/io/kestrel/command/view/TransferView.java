package io.kestrel.command.view;

import io.kestrel.client.TransferReceipt;
import io.kestrel.command.AccountNumberSerializer;
import io.kestrel.command.Amounts;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.transfer.LegacyClaims;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKind;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.HexFormat;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.annotation.JsonSerialize;

/**
 * A recorded transfer as commands print it.
 *
 * @param time the chain time of its batch
 * @param transferId null for a leg, which no bank can look up or cancel by an ID of its own
 * @param amount a decimal string, since JSON readers round large numbers
 * @param reference the reference as UTF-8, with anything unprintable replaced
 * @param kind the name of its {@link TransferKind}, or {@code claim} for a {@link LegacyClaims
 *     claim}
 * @param duplicateOf for a duplicate, the key that an earlier entry recorded
 */
public record TransferView(
    long position,
    String time,
    int bankId,
    @Nullable UUID transferId,
    @JsonSerialize(using = AccountNumberSerializer.class) long payerAccount,
    @JsonSerialize(using = AccountNumberSerializer.class) long payeeAccount,
    String amount,
    String currency,
    String reference,
    String referenceHex,
    String result,
    String kind,
    @Nullable UUID alternateId,
    @Nullable Hash detailsHash,
    @Nullable UUID duplicateOf,
    @Nullable ActionView action) {
  private static final String CLAIM_KIND = "claim";
  private static final Pattern UNPRINTABLE = Pattern.compile("[\\p{C}\\p{Zl}\\p{Zp}]");

  public static TransferView create(TransferReceipt receipt) {
    TransferEntry entry = receipt.getEntry();
    Transfer transfer = entry.transfer();
    // A claim's recorded result is unknown_payer_account, which would read as a failed payment.
    boolean isClaim = LegacyClaims.isClaim(transfer);
    return new TransferView(
        receipt.getPosition(),
        Instant.ofEpochMilli(entry.origin().timestampMillis()).toString(),
        entry.bankId(),
        transfer.getKind() == TransferKind.LEG ? null : transfer.id(),
        transfer.payerAccount(),
        transfer.payeeAccount(),
        Amounts.format(transfer.amount(), transfer.currency()),
        transfer.currency(),
        formatReference(transfer.reference()),
        HexFormat.of().formatHex(transfer.reference()),
        isClaim ? "not_a_payment" : entry.result().getName(),
        isClaim ? CLAIM_KIND : transfer.getKind().getName(),
        transfer.alternateId(),
        transfer.detailsHash(),
        switch (entry.result()) {
          case DUPLICATE_ID -> transfer.id();
          case DUPLICATE_ALTERNATE_ID -> transfer.alternateId();
          default -> null;
        },
        ActionView.create(receipt));
  }

  /** Returns {@code reference} as UTF-8, with anything unprintable replaced. */
  public static String formatReference(byte[] reference) {
    return UNPRINTABLE.matcher(new String(reference, StandardCharsets.UTF_8)).replaceAll("?");
  }

  /** Returns false if the entry only points to another, which has its payment's outcome. */
  public boolean statesOutcome() {
    return duplicateOf == null && !kind.equals(CLAIM_KIND);
  }

  /** Returns one line of text. */
  public String formatLine() {
    boolean hasAccounts =
        payerAccount != 0 || payeeAccount != 0 || !currency.equals(Transfer.NO_CURRENCY);
    return "position %d: %s, result %s%s%s%s%s%s"
        .formatted(
            position,
            hasAccounts
                ? "%s %s from account %d to %d"
                    .formatted(amount, currency, payerAccount, payeeAccount)
                : kind,
            result,
            transferId == null ? "" : ", id " + transferId,
            alternateId == null ? "" : ", alternate id " + alternateId,
            duplicateOf == null ? "" : ", duplicate of " + duplicateOf,
            action == null ? "" : ", " + action.formatClause(),
            reference.isEmpty() ? "" : ", reference " + reference);
  }
}
