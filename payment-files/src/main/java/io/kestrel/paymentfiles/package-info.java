/** Submits CSV files and ISO 20022 messages, and writes their results. */
@NullMarked
package io.kestrel.paymentfiles;

import org.jspecify.annotations.NullMarked;
