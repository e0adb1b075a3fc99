package io.kestrel.server;

import io.kestrel.core.membership.RetirementStatus;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.support.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Carries {@code kestrel member retire} to the running replica and back, as two files in its data
 * directory. So only who can write there can retire the replica, and no further port is open.
 */
public record RetirementChannel(Path dataDirectory) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(3);

  /** The command repeats its query, so an older one is of a command that has been killed. */
  private static final Duration MAX_QUERY_AGE = Duration.ofSeconds(5);

  /**
   * What the command asks.
   *
   * @param callerId distinguishes the answers to this command from those to an earlier one
   * @param submitsRequest false once the ledger has the request, so that a cancellation lasts
   */
  record Query(String callerId, boolean submitsRequest, long timeMillis) {}

  private record Answer(String callerId, RetirementStatus status) {}

  /** Sends one {@link Query}, and waits a few seconds for its answer. */
  public RetirementStatus queryStatus(String callerId, boolean submitsRequest)
      throws IOException, InterruptedException {
    writeFile(getQueryFile(), new Query(callerId, submitsRequest, System.currentTimeMillis()));
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < ANSWER_TIMEOUT.toNanos()) {
      Thread.sleep(POLL_INTERVAL.dividedBy(4));
      Answer answer = takeFile(getAnswerFile(), Answer.class);
      if (answer != null && answer.callerId().equals(callerId)) {
        return answer.status();
      }
    }
    return new RetirementStatus(
        RetirementStatus.Phase.UNKNOWN,
        "no replica answers in data_directory=%s; start it with 'kestrel server'"
            .formatted(dataDirectory));
  }

  public void deleteFiles() throws IOException {
    Files.deleteIfExists(getQueryFile());
    Files.deleteIfExists(getAnswerFile());
  }

  /** Answers queries on a new thread, and returns the task that stops it. */
  Runnable startServing(
      Function<Query, CompletableFuture<RetirementStatus>> handler, Diagnostics diagnostics) {
    ScheduledExecutorService executor =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("retirement-channel").daemon().factory());
    var _ =
        executor.scheduleWithFixedDelay(
            () -> answerQuery(handler, diagnostics),
            0,
            POLL_INTERVAL.toMillis(),
            TimeUnit.MILLISECONDS);
    return executor::close;
  }

  private void answerQuery(
      Function<Query, CompletableFuture<RetirementStatus>> handler, Diagnostics diagnostics) {
    try {
      Query query = takeFile(getQueryFile(), Query.class);
      if (query != null
          && System.currentTimeMillis() - query.timeMillis() <= MAX_QUERY_AGE.toMillis()) {
        RetirementStatus status = handler.apply(query).orTimeout(1, TimeUnit.SECONDS).join();
        writeFile(getAnswerFile(), new Answer(query.callerId(), status));
      }
    } catch (IOException | RuntimeException exception) {
      // An exception would end the polling, and the command repeats its query.
      diagnostics.recordRejection("retirement_query_failed", "%s", exception);
    }
  }

  private Path getQueryFile() {
    return dataDirectory.resolve("retirement-query.json");
  }

  private Path getAnswerFile() {
    return dataDirectory.resolve("retirement-answer.json");
  }

  private static void writeFile(Path file, Object value) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + "." + UUID.randomUUID() + ".tmp");
    Files.writeString(temporaryFile, Json.format(value));
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }

  private static <T> @Nullable T takeFile(Path file, Class<T> type) throws IOException {
    String text;
    try {
      text = Files.readString(file);
    } catch (NoSuchFileException _) {
      return null;
    }
    Files.deleteIfExists(file);
    return Json.parse(text, type);
  }
}
