/** An HTTP/JSON server that signs and verifies for one bank, on the SDK. */
@NullMarked
package io.kestrel.gateway;

import org.jspecify.annotations.NullMarked;
