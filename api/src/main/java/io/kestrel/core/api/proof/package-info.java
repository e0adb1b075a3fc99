/** Entries with their inclusion proofs. */
@NullMarked
package io.kestrel.core.api.proof;

import org.jspecify.annotations.NullMarked;
