package io.kestrel.testkit.preload;

import io.kestrel.core.store.ArchiveStore;
import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.testkit.fixture.SeededNetwork;

/**
 * Where a preload of a network with one region moves its old history.
 *
 * @param store is initialized for that region
 * @param setArchiveCommand names {@code store}, and is the region's first command
 * @param keys have the first voters' keys, which sign the records
 */
public record PreloadArchive(
    ArchiveStore store,
    EncodedCommand setArchiveCommand,
    long retainedEntryCount,
    SeededNetwork keys) {}
