/** Snapshots, catch-up from a certified snapshot, and backfill and indexing of the history. */
@NullMarked
package io.kestrel.core.execution.sync;

import org.jspecify.annotations.NullMarked;
