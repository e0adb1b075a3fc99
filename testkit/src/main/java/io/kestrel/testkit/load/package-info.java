/** The banks of a run: real SDK clients that issue the planned calls, in one or more processes. */
@NullMarked
package io.kestrel.testkit.load;

import org.jspecify.annotations.NullMarked;
