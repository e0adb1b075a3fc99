package io.kestrel.cli.client;

import io.kestrel.cli.common.AccountNumberSerializer;
import io.kestrel.cli.common.Amounts;
import io.kestrel.client.AccountStatement;
import io.kestrel.client.Verified;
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
    return new BalanceView(
        statement.accountId(),
        Amounts.format(statement.closingBalance(), statement.currency()),
        statement.currency(),
        statement.endPosition(),
        answer.checkpoint().size(),
        answer.checkpoint().root(),
        answer.freshness().isStale(),
        answer.freshness().age().toMillis());
  }
}
