package io.kestrel.command.view;

import io.kestrel.client.AccountStatement;
import io.kestrel.client.DayStatement;
import io.kestrel.client.Verified;
import io.kestrel.command.AccountNumberSerializer;
import io.kestrel.command.Amounts;
import io.kestrel.protocol.crypto.Hash;
import tools.jackson.databind.annotation.JsonSerialize;

/** A certified balance as JSON shows it. */
public record BalanceView(
    @JsonSerialize(using = AccountNumberSerializer.class) long accountId,
    String balance,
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
        statement.currency(),
        statement.endPosition());
  }

  public static BalanceView createClosing(Verified<DayStatement> answer) {
    DayStatement statement = answer.value();
    return create(
        answer,
        statement.accountId(),
        statement.closingBalance(),
        statement.currency(),
        statement.day().endPosition());
  }

  private static BalanceView create(
      Verified<?> answer, long accountId, long balance, String currency, long endPosition) {
    return new BalanceView(
        accountId,
        Amounts.format(balance, currency),
        currency,
        endPosition,
        answer.checkpoint().size(),
        answer.checkpoint().root(),
        answer.freshness().isStale(),
        answer.freshness().age().toMillis());
  }
}
