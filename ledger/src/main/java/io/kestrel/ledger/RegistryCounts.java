package io.kestrel.ledger;

/**
 * The sizes of the parts of a {@link Registry} that can grow large.
 *
 * @param rowCount the accounts, caps, reservations, and accounts' totals of reservations
 */
record RegistryCounts(
    long rowCount, int reservationCount, long bankCount, long keyCount, long directoryItemCount) {}
