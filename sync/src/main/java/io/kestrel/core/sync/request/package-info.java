/** Sends sync requests and responses: peer selection, timeouts and bandwidth limits. */
@NullMarked
package io.kestrel.core.sync.request;

import org.jspecify.annotations.NullMarked;
