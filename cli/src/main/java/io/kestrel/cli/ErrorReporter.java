package io.kestrel.cli;

import static java.util.Objects.requireNonNullElse;

import io.kestrel.client.KestrelException;
import io.kestrel.client.pkcs11.HsmException;
import io.kestrel.command.CommandFailure;
import io.kestrel.core.store.ArchiveUnavailableException;
import io.kestrel.ledger.UnsupportedRulesException;
import io.kestrel.server.local.RunFailure;
import io.kestrel.support.InputException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IExecutionExceptionHandler;
import picocli.CommandLine.IParameterExceptionHandler;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns an exception into a message and an exit code. Only a defect gets a stack trace. */
final class ErrorReporter implements IParameterExceptionHandler, IExecutionExceptionHandler {
  /** The JDK gives ENOSPC, EDQUOT, EIO, EROFS, EMFILE and ENFILE no class of their own. */
  private static final Pattern SYSTEM_FAULT =
      Pattern.compile(
          "No space left on device|(Disk q|Disc q|Q)uota exceeded|(Input/output|I/O) error"
              + "|Read-only file system|Too many open files.*");

  @Override
  public int handleParseException(ParameterException exception, String[] arguments) {
    CommandLine command = exception.getCommandLine();
    PrintWriter output = command.getErr();
    output.println("error: " + String.valueOf(exception.getMessage()).replaceFirst("^Error: ", ""));
    UnmatchedArgumentException.printSuggestions(exception, output);
    if (command.getSubcommands().isEmpty()) {
      output.printf("Run '%s --help' for usage.%n", command.getCommandSpec().qualifiedName());
    } else {
      command.usage(output);
    }
    output.flush();
    return ExitCode.USAGE;
  }

  @Override
  public int handleExecutionException(
      Exception exception, CommandLine command, ParseResult result) {
    PrintWriter output = command.getErr();
    int exitCode = report(exception, output);
    output.flush();
    return exitCode;
  }

  private static int report(Exception exception, PrintWriter output) {
    return switch (exception) {
      case InputException e -> printError(output, e.getMessage(), ExitCode.USAGE);
      case CommandFailure e -> printError(output, e.getMessage(), ExitCode.SOFTWARE);
      case UnsupportedRulesException e -> printError(output, e.getMessage(), ExitCode.SOFTWARE);
      case KestrelException e -> printError(output, e.getMessage(), ExitCode.SOFTWARE);
      case ArchiveUnavailableException e -> printError(output, e.getMessage(), ExitCode.SOFTWARE);
      case HsmException e ->
          printError(
              output,
              e.getMessage(),
              e.isConfigurationError() ? ExitCode.USAGE : ExitCode.SOFTWARE);
      case RunFailure e -> printError(output, e.getMessage(), ExitCode.SOFTWARE);
      case UncheckedIOException e when e.getCause() instanceof FileSystemException cause ->
          report(cause, output);
      case UncheckedIOException e -> printError(output, e.getMessage(), ExitCode.SOFTWARE);
      case FileSystemException e when e.getReason() != null ->
          printError(
              output,
              e.getMessage(),
              SYSTEM_FAULT.matcher(e.getReason()).matches() ? ExitCode.SOFTWARE : ExitCode.USAGE);
      case NoSuchFileException e ->
          printError(output, e.getFile() + ": no such file or directory", ExitCode.USAGE);
      case NotDirectoryException e ->
          printError(output, e.getFile() + ": not a directory", ExitCode.USAGE);
      case AccessDeniedException e ->
          printError(
              output,
              e.getFile() + ": " + requireNonNullElse(e.getReason(), "permission denied"),
              ExitCode.USAGE);
      case FileAlreadyExistsException e ->
          printError(output, e.getFile() + ": already exists; choose another path", ExitCode.USAGE);
      case IOException e -> printError(output, e.getMessage(), ExitCode.SOFTWARE);
      default -> {
        output.println("internal error; report it with this stack trace:");
        exception.printStackTrace(output);
        yield ExitCode.SOFTWARE;
      }
    };
  }

  private static int printError(PrintWriter output, @Nullable String message, int exitCode) {
    output.println("error: " + message);
    return exitCode;
  }
}
