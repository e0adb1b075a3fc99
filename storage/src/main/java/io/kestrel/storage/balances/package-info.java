/** The index of past balances. */
@NullMarked
package io.kestrel.storage.balances;

import org.jspecify.annotations.NullMarked;
