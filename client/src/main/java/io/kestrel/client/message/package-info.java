/** Messages between banks: their encryption, their delivery, and the inbox (docs/messages.md). */
@NullMarked
package io.kestrel.client.message;

import org.jspecify.annotations.NullMarked;
