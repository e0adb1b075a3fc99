/** What a program needs to run several replicas on its own machine. */
@NullMarked
package io.kestrel.server.local;

import org.jspecify.annotations.NullMarked;
