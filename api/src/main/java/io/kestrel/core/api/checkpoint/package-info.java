/** Checkpoints and statements that the voters sign for clients. */
@NullMarked
package io.kestrel.core.api.checkpoint;

import org.jspecify.annotations.NullMarked;
