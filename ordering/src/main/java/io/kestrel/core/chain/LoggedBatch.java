package io.kestrel.core.chain;

import io.kestrel.protocol.batch.Certificate;
import org.jspecify.annotations.Nullable;

/** A certified batch whose header and payload are in the log at {@code location}. */
public record LoggedBatch(@Nullable Certificate certificate, LogLocation location) {}
