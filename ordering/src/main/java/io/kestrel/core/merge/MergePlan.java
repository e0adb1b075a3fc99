package io.kestrel.core.merge;

import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.MergeFields;

/**
 * The imports and merge fields that the next batch would have.
 *
 * @param urgent whether the global order waits for them, so that they justify a batch by themselves
 * @param full whether every chain is imported as far as it is held
 */
public record MergePlan(ChainHeights imports, MergeFields merge, boolean urgent, boolean full) {}
