/** Batches, signs and retries transfers, and decides their outcomes. Not part of the API. */
@NullMarked
package io.kestrel.client.internal.submission;

import org.jspecify.annotations.NullMarked;
