/** The commands that need the test kit. */
@NullMarked
package io.kestrel.tools;

import org.jspecify.annotations.NullMarked;
