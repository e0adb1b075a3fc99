package io.kestrel.command;

import io.kestrel.support.InputException;
import io.kestrel.support.Json;
import java.io.Console;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.Optional;
import java.util.function.Supplier;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code --json} option. Results go to standard output, and progress to standard error. */
public final class OutputOptions {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(names = "--json", description = "Print the result as JSON.")
  private boolean json;

  /**
   * Prints {@code jsonValue} as one line of JSON with {@code --json}, and otherwise {@code text}.
   */
  public void print(Object jsonValue, String text) {
    printLazily(() -> jsonValue, () -> text);
  }

  /** Like {@link #print}, but computes only the form that it prints. */
  public void printLazily(Supplier<Object> jsonValue, Supplier<String> text) {
    PrintWriter output = command.commandLine().getOut();
    output.println(json ? Json.format(jsonValue.get()) : text.get().stripTrailing());
    output.flush();
  }

  /**
   * Like {@link #print}, for the outcome of a submission. The ledger has it, so a write error sends
   * it to standard error, and leaves the exit code alone.
   */
  public void printOutcome(Object jsonValue, String text) {
    print(jsonValue, text);
    if (command.commandLine().getOut().checkError()) {
      printProgress(
          "warning: cannot write to standard output; the outcome is: " + text.stripTrailing());
      command.commandLine().setOut(new PrintWriter(Writer.nullWriter()));
    }
  }

  /**
   * Returns standard output, for the format that {@code optionName} selects. {@link
   * #requireNoWriteError()} flushes it.
   */
  public Writer getWriter(String optionName) {
    if (json) {
      throw new InputException(
          "both --json and %s are set, expected at most one".formatted(optionName));
    }
    return command.commandLine().getOut();
  }

  /** Fails the command if a result was lost, as on a full disk or a closed pipe. */
  public void requireNoWriteError() {
    requireNoWriteError(command.commandLine());
  }

  /** Does the same for a command that may lack this option. */
  public static void requireNoWriteError(CommandLine commandLine) {
    if (commandLine.getOut().checkError()) {
      throw new CommandFailure("cannot write to standard output; check its disk or its reader");
    }
  }

  /** Prints a line that is not part of the result. */
  public void printProgress(String message) {
    PrintWriter errorOutput = command.commandLine().getErr();
    errorOutput.println(message);
    errorOutput.flush();
  }

  /** Starts a progress bar, which is drawn only in a terminal. */
  public ProgressBar startProgressBar(String label) {
    return new ProgressBar(label, command.commandLine().getErr(), isTerminal());
  }

  private static boolean isTerminal() {
    return Optional.ofNullable(System.console()).map(Console::isTerminal).orElse(false);
  }
}
