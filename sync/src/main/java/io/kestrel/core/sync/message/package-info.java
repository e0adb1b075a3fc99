/** The messages of state transfer, and their encoding. */
@NullMarked
package io.kestrel.core.sync.message;

import org.jspecify.annotations.NullMarked;
