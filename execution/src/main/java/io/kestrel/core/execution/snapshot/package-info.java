/** Writes, locates, downloads and installs snapshots. */
@NullMarked
package io.kestrel.core.execution.snapshot;

import org.jspecify.annotations.NullMarked;
