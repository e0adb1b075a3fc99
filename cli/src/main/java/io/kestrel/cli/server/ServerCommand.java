package io.kestrel.cli.server;

import io.kestrel.command.CommandFailure;
import io.kestrel.server.ReplicaProcess;
import io.kestrel.server.ServerHooks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

/** {@code kestrel server}. */
@Command(
    name = "server",
    description = {
      "Run a replica.",
      "It logs to standard error. SIGTERM or Ctrl-C hands over leadership and stops it."
    },
    footer = "%nExample:%n  kestrel server --config /var/lib/kestrel/replica.toml")
public final class ServerCommand implements Callable<Integer> {
  @Mixin private ReplicaOption replica;

  @Override
  public Integer call() throws IOException {
    try {
      new ReplicaProcess(replica.readConfiguration(), ServerHooks.NONE).awaitTermination();
    } catch (IOException | UncheckedIOException exception) {
      // A supervisor never restarts after a usage error. Each of those has a subclass, and the base
      // class stands for the kernel's other errors, such as EIO, ENOSPC and EROFS.
      Throwable cause =
          exception instanceof UncheckedIOException ? exception.getCause() : exception;
      if (cause != null && cause.getClass() == FileSystemException.class) {
        throw new CommandFailure(String.valueOf(exception.getMessage()), exception);
      }
      throw exception;
    }
    return ExitCode.OK;
  }
}
