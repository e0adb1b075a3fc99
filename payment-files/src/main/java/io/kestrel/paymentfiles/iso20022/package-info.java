/** Parses, validates, routes and writes ISO 20022 messages. Nothing here calls the ledger. */
@NullMarked
package io.kestrel.paymentfiles.iso20022;

import org.jspecify.annotations.NullMarked;
