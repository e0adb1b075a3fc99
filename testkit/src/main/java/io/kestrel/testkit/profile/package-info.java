/** Measures where the time of a run's machines and threads goes, from Linux's {@code /proc}. */
@NullMarked
package io.kestrel.testkit.profile;

import org.jspecify.annotations.NullMarked;
