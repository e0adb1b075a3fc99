/** The ports between the stages of a replica, and the immutable values that cross them. */
@NullMarked
package io.kestrel.core.stage;

import org.jspecify.annotations.NullMarked;
