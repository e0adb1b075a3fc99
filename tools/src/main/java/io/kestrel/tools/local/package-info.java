/** The commands that run whole networks for development and measurement. */
@NullMarked
package io.kestrel.tools.local;

import org.jspecify.annotations.NullMarked;
