package io.kestrel.auditor;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.kestrel.command.AccountNumberSerializer;
import io.kestrel.command.Table;
import io.kestrel.ledger.Account;
import io.kestrel.protocol.crypto.Hash;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonSerialize;

/**
 * The result of an audit that has passed.
 *
 * @param currencies in alphabetical order
 * @param keyFindings empty unless the caller has allowed them
 * @param resumed null if the audit began at position 0
 */
record AuditReport(
    long ledgerSize,
    Hash ledgerRoot,
    Map<String, Long> entryCounts,
    long bankSignatureCount,
    int matchedCheckpointCount,
    List<CurrencyTotal> currencies,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Finding> keyFindings,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ResumedAudit resumed) {
  /**
   * The balances of one currency.
   *
   * @param issuedAmount the sum of the positive balances, in minor units
   * @param balanceSum zero if money is conserved
   */
  record CurrencyTotal(
      String currency,
      long accountCount,
      @JsonSerialize(using = TotalSerializer.class) BigInteger issuedAmount,
      @JsonSerialize(using = TotalSerializer.class) BigInteger balanceSum) {
    static CurrencyTotal fromAccount(Account account) {
      BigInteger balance = BigInteger.valueOf(account.balance());
      return new CurrencyTotal(account.currency(), 1, balance.max(BigInteger.ZERO), balance);
    }

    CurrencyTotal add(CurrencyTotal other) {
      return new CurrencyTotal(
          currency,
          accountCount + other.accountCount,
          issuedAmount.add(other.issuedAmount),
          balanceSum.add(other.balanceSum));
    }
  }

  /** Writes a total as a JSON string if a reader with 64-bit floats would round it. */
  static final class TotalSerializer extends ValueSerializer<BigInteger> {
    @Override
    public void serialize(BigInteger total, JsonGenerator generator, SerializationContext context) {
      if (total.abs().compareTo(BigInteger.valueOf(AccountNumberSerializer.MAX_EXACT_INTEGER))
          <= 0) {
        generator.writeNumber(total);
      } else {
        generator.writeString(total.toString());
      }
    }
  }

  String formatText() {
    Table table = new Table("CURRENCY", "ACCOUNTS", "ISSUED (MINOR UNITS)", "SUM OF BALANCES");
    for (CurrencyTotal total : currencies) {
      table.addRow(total.currency, total.accountCount, total.issuedAmount, total.balanceSum);
    }
    String anchor =
        matchedCheckpointCount > 0
            ? matchedCheckpointCount + " matched"
            : "none given; compare the root with a certified one, or pass --checkpoint";
    return """
    Audit passed.
    size:            %s
    root:            %s
    entries:         %s
    bank signatures: %s
    checkpoints:     %s

    %s\
    """
            .formatted(ledgerSize, ledgerRoot, entryCounts, bankSignatureCount, anchor, table)
        + (resumed == null ? "" : "\n" + resumed.formatText());
  }
}
