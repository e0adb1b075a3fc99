package io.kestrel.cli.server;

import io.kestrel.command.CommandFailure;
import io.kestrel.command.DurationConverter;
import io.kestrel.command.OutputOptions;
import io.kestrel.core.membership.RetirementStatus;
import io.kestrel.core.membership.RetirementStatus.Phase;
import io.kestrel.server.RetirementChannel;
import io.kestrel.support.InputException;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code kestrel member retire}. */
@Command(
    name = "retire",
    description = {
      "Have this machine's running voter replaced by the next spare. It needs no operator's key.",
      "The exit code is 0 only once the machine may be switched off and wiped."
    },
    footer = "%nExample:%n  kestrel member retire --config /var/lib/kestrel/replica.toml")
public final class RetireCommand implements Callable<Integer> {
  /** A voter that has started on an empty disk finds its entry in the ledger within this time. */
  private static final Duration UNLISTED_TIMEOUT = Duration.ofSeconds(10);

  /** Lets the replica's own report of its release be ordered, which frees its name at once. */
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(3);

  /** A replica that has restarted may replay an earlier state for a moment. */
  private static final Duration CANCELLATION_TIMEOUT = Duration.ofSeconds(5);

  private record Result(boolean canBeSwitchedOff) {}

  @Mixin private ReplicaOption replica;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "2h",
      converter = DurationConverter.class,
      description = "How long to wait for the release. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  @Mixin private OutputOptions output;

  private final String callerId = UUID.randomUUID().toString();
  private boolean isRecorded;

  @Override
  public Integer call() throws IOException, InterruptedException {
    RetirementChannel channel = new RetirementChannel(replica.readConfiguration().dataDirectory());
    if (!Files.isDirectory(channel.dataDirectory())) {
      throw new InputException(
          "data_directory=%s does not exist, expected that of a running voter"
              .formatted(channel.dataDirectory()));
    }
    try {
      waitUntilReleased(channel);
    } finally {
      channel.deleteFiles();
    }
    output.printOutcome(new Result(true), "This machine may be switched off and wiped.");
    return ExitCode.OK;
  }

  private void waitUntilReleased(RetirementChannel channel)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    long changeNanos = startNanos;
    RetirementStatus previous = null;
    while (true) {
      RetirementStatus status = channel.queryStatus(callerId, !isRecorded);
      if (!status.equals(previous)) {
        changeNanos = System.nanoTime();
        if (status.phase() == Phase.NOT_RECORDED || status.phase() == Phase.RECORDED) {
          output.printProgress("Waiting: " + status.detail() + ".");
        }
      }
      previous = status;
      if (hasEnded(status, Duration.ofNanos(System.nanoTime() - changeNanos))) {
        return;
      }
      if (System.nanoTime() - startNanos >= timeout.toNanos()
          && status.phase() != Phase.RELEASING) {
        throw createFailure(
            "timeout=%dms has passed: %s. %s"
                .formatted(
                    timeout.toMillis(),
                    status.detail(),
                    isRecorded
                        ? "The request stays in the ledger; run this command again to wait for it"
                        : "Run this command again"));
      }
    }
  }

  /** Returns whether the machine is released, and throws if it will not be. */
  private boolean hasEnded(RetirementStatus status, Duration unchangedFor) {
    isRecorded |= status.isRecorded();
    boolean isCancelled = isRecorded && unchangedFor.compareTo(CANCELLATION_TIMEOUT) >= 0;
    return switch (status.phase()) {
      case RELEASED -> true;
      case RELEASING -> unchangedFor.compareTo(REPORT_TIMEOUT) >= 0;
      case RECORDED, UNKNOWN -> false;
      case NOT_RECORDED, REFUSED -> {
        if (isCancelled) {
          throw createFailure("the operators have cancelled the retirement");
        }
        if (!isRecorded && status.phase() == Phase.REFUSED) {
          throw createFailure(status.detail());
        }
        yield false;
      }
      case UNLISTED -> {
        if (!isRecorded && unchangedFor.compareTo(UNLISTED_TIMEOUT) >= 0) {
          throw createFailure(status.detail());
        }
        yield false;
      }
    };
  }

  private static CommandFailure createFailure(String reason) {
    return new CommandFailure(reason + ". Keep this machine and its disk.");
  }
}
