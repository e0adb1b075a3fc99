package io.kestrel.cli.operator;

import io.kestrel.command.PublicKeyConverter;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.genesis.OperatorSet;
import java.util.List;
import picocli.CommandLine.Option;

/** The options that name a set of operators. */
final class OperatorSetOptions {
  @Option(
      names = "--operator",
      required = true,
      paramLabel = "PUBLIC_KEY",
      converter = PublicKeyConverter.class,
      description = "An operator's public key. Repeat it for each operator.")
  private List<PublicKey> keys;

  @Option(
      names = "--threshold",
      required = true,
      paramLabel = "COUNT",
      description = "How many of those operators must sign a command.")
  private int threshold;

  OperatorSet createOperatorSet() {
    return new OperatorSet(threshold, keys);
  }
}
