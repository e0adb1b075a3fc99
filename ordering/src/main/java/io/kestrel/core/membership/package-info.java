/** A replica's own part in membership changes: its epoch keys and its reports to the ledger. */
@NullMarked
package io.kestrel.core.membership;

import org.jspecify.annotations.NullMarked;
