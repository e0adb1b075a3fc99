/** The command that runs simulator campaigns. */
@NullMarked
package io.kestrel.tools.simulate;

import org.jspecify.annotations.NullMarked;
