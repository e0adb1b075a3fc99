/** The requests that wait for a batch of this replica's cluster. */
@NullMarked
package io.kestrel.core.pool;

import org.jspecify.annotations.NullMarked;
