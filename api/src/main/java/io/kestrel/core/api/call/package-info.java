/** A client call: its quotas, its failures, its answer, and the state that it sees. */
@NullMarked
package io.kestrel.core.api.call;

import org.jspecify.annotations.NullMarked;
