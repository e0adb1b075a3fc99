/** A client's session, its principals and their permissions. */
@NullMarked
package io.kestrel.core.api.session;

import org.jspecify.annotations.NullMarked;
