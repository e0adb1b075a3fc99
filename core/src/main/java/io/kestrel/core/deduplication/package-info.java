/** The keys of requests, and the tables that find a repeated key. */
@NullMarked
package io.kestrel.core.deduplication;

import org.jspecify.annotations.NullMarked;
