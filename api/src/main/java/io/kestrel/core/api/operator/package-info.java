/** The operators' commands and reads. */
@NullMarked
package io.kestrel.core.api.operator;

import org.jspecify.annotations.NullMarked;
