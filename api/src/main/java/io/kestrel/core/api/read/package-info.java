/** Reads of entries, feeds, balances, days and configurations. */
@NullMarked
package io.kestrel.core.api.read;

import org.jspecify.annotations.NullMarked;
