package io.kestrel.core.archive;

/**
 * A replica's view of its region's archive.
 *
 * @param location empty if every voter stores everything
 * @param problem why this replica cannot use the store; empty if it can
 * @param heldSize the prefix that the ledger records as held by this region
 * @param retentionFloor the first position that this replica must store
 * @param overdueEntryCount the entries that are older than the retention, and cannot be dropped yet
 * @param refillEntryCount the dropped entries that the region's current store has yet to get
 * @param damagedRangeCount the recorded ranges that this replica has found damaged
 * @param unverifiedEntryCount the dropped entries that this replica must read back before the disks
 *     of a retired region or a removed voter are released
 */
public record ArchiveStatus(
    String location,
    String problem,
    long retainedEntryCount,
    long heldSize,
    long retentionFloor,
    long overdueEntryCount,
    long refillEntryCount,
    int damagedRangeCount,
    long unverifiedEntryCount) {}
