/**
 * Internal: sessions with clusters of untrusted replicas, with failover and verified membership.
 */
@NullMarked
package io.kestrel.client.internal.session;

import org.jspecify.annotations.NullMarked;
