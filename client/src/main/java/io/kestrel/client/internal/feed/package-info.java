/** Reads a bank's feed without gaps. Not part of the API. */
@NullMarked
package io.kestrel.client.internal.feed;

import org.jspecify.annotations.NullMarked;
