/** Base classes of decorators, which override only the calls that they intercept. */
@NullMarked
package io.kestrel.testkit.forwarding;

import org.jspecify.annotations.NullMarked;
