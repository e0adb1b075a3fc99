/** The proxy behind the stable addresses of the regions. */
@NullMarked
package io.kestrel.cli.bootstrap;

import org.jspecify.annotations.NullMarked;
