/** A bank's submissions, and the look-ups of their keys. */
@NullMarked
package io.kestrel.core.api.submission;

import org.jspecify.annotations.NullMarked;
