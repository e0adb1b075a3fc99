package io.kestrel.core.store;

import org.jspecify.annotations.Nullable;

/** An archive's store is unreachable, refuses a request, or is full. */
public final class ArchiveUnavailableException extends RuntimeException {
  public ArchiveUnavailableException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
