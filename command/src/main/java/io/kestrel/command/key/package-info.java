/** The private keys that options and profiles name. */
@NullMarked
package io.kestrel.command.key;

import org.jspecify.annotations.NullMarked;
