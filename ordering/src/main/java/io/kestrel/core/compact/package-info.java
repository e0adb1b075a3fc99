/** Sends a proposal as the digests of the requests that its receiver already holds. */
@NullMarked
package io.kestrel.core.compact;

import org.jspecify.annotations.NullMarked;
