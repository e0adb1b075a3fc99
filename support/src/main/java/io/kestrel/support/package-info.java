/** The TOML and genesis files, JSON and metrics pages that replicas and commands share. */
@NullMarked
package io.kestrel.support;

import org.jspecify.annotations.NullMarked;
