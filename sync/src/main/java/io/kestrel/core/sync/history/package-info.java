/** Backfills, scrubs and hands over the stored entries and configuration proofs. */
@NullMarked
package io.kestrel.core.sync.history;

import org.jspecify.annotations.NullMarked;
