/** Writes, locates, downloads and installs snapshots. */
@NullMarked
package io.kestrel.core.sync.snapshot;

import org.jspecify.annotations.NullMarked;
