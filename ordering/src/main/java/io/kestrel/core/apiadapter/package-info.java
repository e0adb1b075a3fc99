/** Ordering's end of the ports to and from the API stage. */
@NullMarked
package io.kestrel.core.apiadapter;

import org.jspecify.annotations.NullMarked;
