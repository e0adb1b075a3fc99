package io.kestrel.ledger;

/**
 * An account at one ledger size.
 *
 * @param balance in minor units; never below {@code -creditLimit}
 * @param lastPosition the newest entry of its statement, or {@link Entry#NO_POSITION}
 */
public record Account(
    long number, int bankId, String currency, long balance, long creditLimit, long lastPosition) {}
