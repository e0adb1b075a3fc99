/** Submits CSV and ISO 20022 pacs.008 payment files, and writes their results. */
@NullMarked
package io.kestrel.paymentfiles;

import org.jspecify.annotations.NullMarked;
