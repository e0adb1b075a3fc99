/** The options, output formats and errors that all commands share. */
@NullMarked
package io.kestrel.command;

import org.jspecify.annotations.NullMarked;
