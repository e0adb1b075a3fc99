/** Acceptance of cuts by votes of one phase, ahead of the headers that accept them. */
@NullMarked
package io.kestrel.core.acceptance;

import org.jspecify.annotations.NullMarked;
