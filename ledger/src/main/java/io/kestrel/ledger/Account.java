package io.kestrel.ledger;

import io.kestrel.protocol.command.AccountState;

/**
 * An account at one ledger size.
 *
 * @param balance in minor units; never below {@code -creditLimit}
 * @param lastPosition the newest entry of its statement, or {@link Entry#NO_POSITION}
 * @param heldAmount the total of the open reservations from it, which the balance includes
 */
public record Account(
    long number,
    int bankId,
    String currency,
    long balance,
    long creditLimit,
    long lastPosition,
    long heldAmount,
    AccountState state) {}
