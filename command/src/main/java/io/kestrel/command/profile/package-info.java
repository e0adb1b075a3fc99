/** A client's profile, and the connection that a command opens with it. */
@NullMarked
package io.kestrel.command.profile;

import org.jspecify.annotations.NullMarked;
