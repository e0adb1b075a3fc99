/** The replica's side of the client protocol: certified checkpoints, receipts and reads. */
@NullMarked
package io.kestrel.core.api;

import org.jspecify.annotations.NullMarked;
