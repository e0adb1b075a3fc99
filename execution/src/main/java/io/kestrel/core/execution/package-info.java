/** The execution of committed cuts, and what it publishes to the other stages. */
@NullMarked
package io.kestrel.core.execution;

import org.jspecify.annotations.NullMarked;
