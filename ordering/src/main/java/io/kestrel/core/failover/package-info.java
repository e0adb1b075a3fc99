/** Decides when to replace the leader of this cluster, and the coordinator of the network. */
@NullMarked
package io.kestrel.core.failover;

import org.jspecify.annotations.NullMarked;
