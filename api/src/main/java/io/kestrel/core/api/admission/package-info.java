/** Admits requests by their measured delay, and tells each bank its share. */
@NullMarked
package io.kestrel.core.api.admission;

import org.jspecify.annotations.NullMarked;
