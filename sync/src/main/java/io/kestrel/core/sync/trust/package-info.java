/** Proves the configurations and added clusters whose voters may certify a snapshot. */
@NullMarked
package io.kestrel.core.sync.trust;

import org.jspecify.annotations.NullMarked;
