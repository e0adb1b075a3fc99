/** Verified reads of the ledger, and their freshness. Not part of the API. */
@NullMarked
package io.kestrel.client.internal.read;

import org.jspecify.annotations.NullMarked;
