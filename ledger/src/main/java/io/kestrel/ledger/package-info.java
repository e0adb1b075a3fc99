/**
 * The replicated state machine: accounts, the registry of banks, and the members of every cluster.
 */
@NullMarked
package io.kestrel.ledger;

import org.jspecify.annotations.NullMarked;
