/** Diagnoses gray failures for operators. No decision of the protocol rests on it. */
@NullMarked
package io.kestrel.core.health;

import org.jspecify.annotations.NullMarked;
