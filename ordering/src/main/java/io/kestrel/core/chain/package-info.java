/**
 * The certified chains that a replica holds, their log, and the peers that their configurations
 * name.
 */
@NullMarked
package io.kestrel.core.chain;

import org.jspecify.annotations.NullMarked;
