/** The global order: consensus on cuts, computed from certified headers, and its execution. */
@NullMarked
package io.kestrel.core.merge;

import org.jspecify.annotations.NullMarked;
