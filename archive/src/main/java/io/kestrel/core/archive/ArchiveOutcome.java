package io.kestrel.core.archive;

import io.kestrel.core.store.ArchiveUnavailableException;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.merkle.MissingNodeException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The result of a task that uses an archive.
 *
 * @param value null if it failed
 * @param isDamaged whether it found an object absent, invalid or unreadable
 */
record ArchiveOutcome<T>(@Nullable T value, boolean isDamaged, String problem) {
  static <T> ArchiveOutcome<T> runTask(Supplier<T> task) {
    try {
      return new ArchiveOutcome<>(task.get(), false, "");
    } catch (VerificationException exception) {
      return new ArchiveOutcome<>(null, true, String.valueOf(exception.getMessage()));
    } catch (ArchiveUnavailableException | MissingNodeException exception) {
      return createFailure(String.valueOf(exception.getMessage()));
    }
  }

  static <T> ArchiveOutcome<T> createFailure(String problem) {
    return new ArchiveOutcome<>(null, false, problem);
  }
}
