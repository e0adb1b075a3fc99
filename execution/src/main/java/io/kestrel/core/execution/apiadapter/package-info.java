/** Execution's end of the ports to and from the API stage. */
@NullMarked
package io.kestrel.core.execution.apiadapter;

import org.jspecify.annotations.NullMarked;
