package io.kestrel.cli.operator;

import picocli.CommandLine.Option;

/** The {@code --allow-incomplete-history} option. */
final class IncompleteHistoryOption {
  @Option(
      names = "--allow-incomplete-history",
      description =
          "Retire a lost region although no other holds the whole history. What only it held is"
              + " lost.")
  boolean isAllowed;
}
