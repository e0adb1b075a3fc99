/** The commands, complaints, nonces and proofs of readiness that wait for a batch. */
@NullMarked
package io.kestrel.core.command;

import org.jspecify.annotations.NullMarked;
