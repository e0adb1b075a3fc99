/** Keeps the transfer ID index complete. */
@NullMarked
package io.kestrel.core.sync.index;

import org.jspecify.annotations.NullMarked;
