/** The transport to a mailbox, which banks and mailboxes share. It is not part of the SDK's API. */
@NullMarked
package io.kestrel.client.mailbox;

import org.jspecify.annotations.NullMarked;
