package io.kestrel.core.archive;

import io.kestrel.core.runtime.Workers;
import io.kestrel.core.store.ArchiveStore;
import io.kestrel.core.store.ArchiveUnavailableException;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.command.ArchiveLocation;
import io.kestrel.protocol.command.ArchivedRange;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/** Reads the objects of a range back, one at a time. Used on the execution stage. */
record RangeVerifier(ArchiveContext context, ArchiveLocation location) {
  private static final int MAX_ATTEMPT_COUNT = 3;

  /** {@code onOutcome} receives the first failure, or the success of the last object. */
  void verifyRange(ArchivedRange range, Consumer<ArchiveOutcome<Long>> onOutcome) {
    List<ArchiveObject> objects = ArchiveObject.listObjects(context, range);
    if (objects == null) {
      onOutcome.accept(
          ArchiveOutcome.createFailure("this replica lacks the manifest of an ID run"));
    } else {
      verifyObjects(objects.iterator(), onOutcome);
    }
  }

  void verifyObject(ArchiveObject object, Consumer<ArchiveOutcome<Long>> onOutcome) {
    context.submitTask(
        Workers.Pool.ARCHIVE_MAINTENANCE,
        () -> verifyReadable(object, context.storage().archives().openStore(location)),
        onOutcome);
  }

  /** An object that keeps failing while the store serves its owner is damaged. Blocks. */
  private long verifyReadable(ArchiveObject object, ArchiveStore store) {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return object.verifyContent(context, store);
      } catch (ArchiveUnavailableException exception) {
        if (store.readOwner() == null) {
          throw exception;
        }
        if (attemptCount == MAX_ATTEMPT_COUNT) {
          throw new VerificationException("an object is unreadable: " + exception.getMessage());
        }
      }
    }
  }

  void verifyObjects(Iterator<ArchiveObject> objects, Consumer<ArchiveOutcome<Long>> onOutcome) {
    verifyObject(
        objects.next(),
        outcome -> {
          if (outcome.value() != null && objects.hasNext()) {
            verifyObjects(objects, onOutcome);
          } else {
            onOutcome.accept(outcome);
          }
        });
  }
}
