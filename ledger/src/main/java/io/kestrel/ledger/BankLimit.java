package io.kestrel.ledger;

/** What a bank may pay in one currency, in minor units. */
public record BankLimit(int bankId, String currency, long maxTransferAmount, long maxDailyAmount) {}
