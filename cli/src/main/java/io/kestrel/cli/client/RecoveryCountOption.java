package io.kestrel.cli.client;

import picocli.CommandLine.Option;

/**
 * The option of every command that acts on a position, which a recovery may have given to another
 * entry.
 */
final class RecoveryCountOption {
  @Option(
      names = "--recovery-count",
      paramLabel = "N",
      description =
          "How often the ledger had been recovered when you read the position. Default: 0.")
  private int recoveryCount;

  int getCount() {
    return recoveryCount;
  }
}
