/** The composition root of a connection. Not part of the API. */
@NullMarked
package io.kestrel.client.internal;

import org.jspecify.annotations.NullMarked;
