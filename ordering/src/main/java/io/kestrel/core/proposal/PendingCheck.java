package io.kestrel.core.proposal;

import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.codec.DecodeException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** At most one check of a proposal that could not be decided yet, with its continuations. */
final class PendingCheck {
  private @Nullable Waiting waiting;

  private record Waiting(BooleanSupplier check, Runnable onPassed, Consumer<String> onFailed) {}

  /**
   * Replaces the waiting check, and runs the new one.
   *
   * @param check gives true when it passes and false when it cannot tell, and throws when it fails
   */
  void start(BooleanSupplier check, Runnable onPassed, Consumer<String> onFailed) {
    waiting = new Waiting(check, onPassed, onFailed);
    resume();
  }

  boolean isWaiting() {
    return waiting != null;
  }

  void cancel() {
    waiting = null;
  }

  void resume() {
    Waiting current = waiting;
    if (current == null) {
      return;
    }
    try {
      if (!current.check().getAsBoolean()) {
        return;
      }
    } catch (VerificationException | DecodeException exception) {
      waiting = null;
      current.onFailed().accept(String.valueOf(exception.getMessage()));
      return;
    }
    waiting = null;
    current.onPassed().run();
  }
}
