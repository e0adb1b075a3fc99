/** The composition root of a replica's state machines. */
@NullMarked
package io.kestrel.core.replica;

import org.jspecify.annotations.NullMarked;
