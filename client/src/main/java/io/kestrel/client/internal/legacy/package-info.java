/** Reads what the payment files of releases 0.1.0 to 0.3.0 recorded. Not part of the API. */
@NullMarked
package io.kestrel.client.internal.legacy;

import org.jspecify.annotations.NullMarked;
