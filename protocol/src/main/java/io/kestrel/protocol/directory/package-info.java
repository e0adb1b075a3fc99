/** The identifiers and settlement accounts by which payment messages name banks. */
@NullMarked
package io.kestrel.protocol.directory;

import org.jspecify.annotations.NullMarked;
