/** How certified batches reach every replica of every cluster. */
@NullMarked
package io.kestrel.core.exchange;

import org.jspecify.annotations.NullMarked;
