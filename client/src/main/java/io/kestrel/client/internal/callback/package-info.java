/** Runs the steps of background loops. */
@NullMarked
package io.kestrel.client.internal.callback;

import org.jspecify.annotations.NullMarked;
