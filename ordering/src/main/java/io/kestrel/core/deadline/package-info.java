/** The deadlines of requests, and the regions' clocks that decide them. */
@NullMarked
package io.kestrel.core.deadline;

import org.jspecify.annotations.NullMarked;
