/**
 * A region's mailbox, which stores and forwards the encrypted messages of banks (docs/mailbox.md).
 */
@NullMarked
package io.kestrel.mailbox;

import org.jspecify.annotations.NullMarked;
