/** Uploads old history to a region's archive, drops it locally, and serves it from there. */
@NullMarked
package io.kestrel.core.archive;

import org.jspecify.annotations.NullMarked;
