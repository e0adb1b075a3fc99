/** Detects that a replica's derived state differs from its peers', and repairs it. */
@NullMarked
package io.kestrel.core.divergence;

import org.jspecify.annotations.NullMarked;
