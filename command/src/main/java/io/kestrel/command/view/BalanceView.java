package io.kestrel.command.view;

import io.kestrel.client.AccountStatement;
import io.kestrel.client.DayStatement;
import io.kestrel.client.Verified;
import io.kestrel.command.AccountNumberSerializer;
import io.kestrel.command.Amounts;
import io.kestrel.protocol.crypto.Hash;
import tools.jackson.databind.annotation.JsonSerialize;

/** A certified balance as JSON shows it. It is the sum of {@code held} and {@code available}. */
public record BalanceView(
    @JsonSerialize(using = AccountNumberSerializer.class) long accountId,
    String balance,
    String held,
    String available,
    String currency,
    long endPosition,
    long ledgerSize,
    Hash ledgerRoot,
    boolean stale,
    long ageMs) {
  public static BalanceView create(Verified<AccountStatement> answer) {
    AccountStatement statement = answer.value();
    return create(
        answer,
        statement.accountId(),
        statement.closingBalance(),
        statement.closingHeldAmount(),
        statement.currency(),
        statement.endPosition());
  }

  public static BalanceView createClosing(Verified<DayStatement> answer) {
    DayStatement statement = answer.value();
    return create(
        answer,
        statement.accountId(),
        statement.closingBalance(),
        statement.closingHeldAmount(),
        statement.currency(),
        statement.day().endPosition());
  }

  private static BalanceView create(
      Verified<?> answer,
      long accountId,
      long balance,
      long heldAmount,
      String currency,
      long endPosition) {
    return new BalanceView(
        accountId,
        Amounts.format(balance, currency),
        Amounts.format(heldAmount, currency),
        Amounts.format(balance - heldAmount, currency),
        currency,
        endPosition,
        answer.checkpoint().size(),
        answer.checkpoint().root(),
        answer.freshness().isStale(),
        answer.freshness().age().toMillis());
  }
}
