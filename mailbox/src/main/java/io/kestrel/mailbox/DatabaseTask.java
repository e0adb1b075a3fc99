package io.kestrel.mailbox;

import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;

/** A blocking use of the database. */
interface DatabaseTask {
  void run() throws SQLException;

  static CompletableFuture<Void> runAsync(DatabaseTask task, Executor executor) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            task.run();
          } catch (SQLException exception) {
            throw new CompletionException(exception);
          }
        },
        executor);
  }
}
