package io.kestrel.auditor;

import io.kestrel.client.AuditorClient;
import io.kestrel.client.EntryReceipt;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Verified;
import io.kestrel.command.CommandFailure;
import io.kestrel.command.ErrorCodes;
import io.kestrel.command.OutputOptions;
import io.kestrel.command.Staleness;
import io.kestrel.command.profile.ConnectionOptions;
import io.kestrel.command.profile.ProfileConnection;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.support.GenesisFile;
import io.kestrel.support.InputException;
import io.kestrel.support.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code kestrel ledger follow}. */
@Command(
    name = "follow",
    description = {
      "Write every entry of the live ledger once, verified, as a line of JSON.",
      "It needs an auditor's profile, and continues through outages."
    },
    footer = "%nExample:%n  kestrel ledger follow --profile auditor.toml --output ledger.jsonl")
final class FollowCommand implements Callable<Integer> {
  private static final Duration IDLE_INTERVAL = Duration.ofMillis(200);

  private interface LineSink {
    void appendLines(String lines) throws IOException;
  }

  @Option(
      names = "--output",
      paramLabel = "FILE",
      description = "Append to this file, after its last line. Default: standard output.")
  private @Nullable Path outputFile;

  @Option(
      names = "--after",
      paramLabel = "CURSOR",
      description =
          "Start after the line with this cursor, unless the output file has lines. Empty starts at"
              + " position 0.")
  private String afterCursor = "";

  @Option(names = "--once", description = "Stop at the ledger's current end.")
  private boolean stopsAtEnd;

  @Spec private CommandSpec command;
  @Mixin private ConnectionOptions connectionOptions;
  @Mixin private OutputOptions output;

  private long nextPosition;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (ProfileConnection connection = connectionOptions.openConnection();
        EntryLineFile file = outputFile == null ? null : new EntryLineFile(outputFile)) {
      if (!(connection.getReader() instanceof AuditorClient)) {
        throw new InputException("the profile has a bank_id, expected an auditor's profile");
      }
      Genesis genesis = GenesisFile.read(connection.getProfile().genesisFile());
      EntryCursor stored = file == null ? null : file.resumeWriting();
      EntryCursor cursor =
          stored != null || afterCursor.isEmpty() ? stored : EntryCursor.parse(afterCursor);
      if (cursor != null) {
        cursor.requireValid(genesis);
        nextPosition = cursor.position() + 1;
      }
      LineSink sink = file == null ? this::printLines : file::appendLines;
      if (stopsAtEnd) {
        var _ = Staleness.requireCurrent(copyNewEntries(connection, genesis, sink));
      } else {
        followLedger(connection, genesis, sink);
      }
      return ExitCode.OK;
    }
  }

  private void followLedger(ProfileConnection connection, Genesis genesis, LineSink sink)
      throws IOException, InterruptedException {
    boolean wasStale = false;
    while (true) {
      long firstPosition = nextPosition;
      try {
        Verified<Checkpoint> head = copyNewEntries(connection, genesis, sink);
        if (head.freshness().isStale() && !wasStale) {
          output.printProgress("warning: " + Staleness.describeStaleAnswer(head));
        }
        wasStale = head.freshness().isStale();
      } catch (CommandFailure failure) {
        if (!(failure.getCause() instanceof KestrelException cause)
            || ErrorCodes.isCallerError(cause.getCode())) {
          throw failure;
        }
        output.printProgress(
            "warning: %s; continuing at position=%d".formatted(failure.getMessage(), nextPosition));
      }
      if (nextPosition == firstPosition) {
        Thread.sleep(IDLE_INTERVAL);
      }
    }
  }

  private Verified<Checkpoint> copyNewEntries(
      ProfileConnection connection, Genesis genesis, LineSink sink) throws IOException {
    Verified<Checkpoint> head = connection.await(connection.getReader().getLedgerHead());
    if (nextPosition > head.value().size() && !head.freshness().isStale()) {
      throw new InputException(
          "the cursor has position=%d, expected one below the current ledger_size=%d"
              .formatted(nextPosition - 1, head.value().size()));
    }
    PageReader<EntryReceipt> reader =
        new PageReader<>(
            nextPosition,
            head.value().size(),
            (position, maxCount) ->
                connection.getReader().getEntries(position, maxCount).thenApply(Verified::value));
    while (nextPosition < head.value().size()) {
      List<EntryReceipt> page = connection.await(reader.readNextPage());
      sink.appendLines(
          page.stream()
              .map(entry -> Json.format(EntryLine.create(genesis, entry)) + "\n")
              .collect(Collectors.joining()));
      nextPosition += page.size();
    }
    return head;
  }

  private void printLines(String lines) {
    command.commandLine().getOut().print(lines);
    output.requireNoWriteError();
  }
}
