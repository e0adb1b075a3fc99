/** Decides which voters verify each bank signature, and runs this replica's checks. */
@NullMarked
package io.kestrel.core.verification;

import org.jspecify.annotations.NullMarked;
