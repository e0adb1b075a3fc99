/** Whether this cluster takes a request now, and how its banks share its capacity. */
@NullMarked
package io.kestrel.core.admission;

import org.jspecify.annotations.NullMarked;
