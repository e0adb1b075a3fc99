/** Reads reservations, groups and returns, and submits returns. Not part of the API. */
@NullMarked
package io.kestrel.client.internal.settlement;

import org.jspecify.annotations.NullMarked;
