/** What a cluster puts in its batches, when it makes them, and what its voters check. */
@NullMarked
package io.kestrel.core.proposal;

import org.jspecify.annotations.NullMarked;
