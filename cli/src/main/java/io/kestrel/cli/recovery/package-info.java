/** {@code kestrel recover}: continues the ledger of a lost network in a new one. */
@NullMarked
package io.kestrel.cli.recovery;

import org.jspecify.annotations.NullMarked;
