/** Finds and compares the entries of a payment's keys. Not part of the API. */
@NullMarked
package io.kestrel.client.internal.lookup;

import org.jspecify.annotations.NullMarked;
