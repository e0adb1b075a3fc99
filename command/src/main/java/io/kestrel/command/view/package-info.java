/** The JSON forms of verified results, which the CLI and the gateway share. */
@NullMarked
package io.kestrel.command.view;

import org.jspecify.annotations.NullMarked;
