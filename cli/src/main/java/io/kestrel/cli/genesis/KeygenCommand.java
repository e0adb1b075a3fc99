package io.kestrel.cli.genesis;

import static java.util.Objects.requireNonNullElse;

import io.kestrel.command.OutputOptions;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.KeyFiles;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code kestrel keygen}. */
@Command(
    name = "keygen",
    description =
        "Create a private key for a bank, an operator or an auditor, and print its public key.",
    footer = "%nExample:%n  kestrel keygen --output operator.key")
public final class KeygenCommand implements Callable<Integer> {
  private record Result(Path keyFile, PublicKey publicKey) {}

  private static final class KeyFile {
    @Option(
        names = "--output",
        paramLabel = "FILE",
        description = "The key file to create, with mode 0600.")
    @Nullable Path created;

    @Option(
        names = "--show",
        paramLabel = "FILE",
        description = "Print the public key of an existing key file instead.")
    @Nullable Path existing;
  }

  @ArgGroup(multiplicity = "1")
  private KeyFile keyFile = new KeyFile();

  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    Path file = requireNonNullElse(keyFile.created, keyFile.existing);
    if (keyFile.created != null) {
      KeyFiles.writePrivateKey(file, PrivateKey.generate(new SecureRandom()));
    }
    PublicKey publicKey = Ed25519.INSTANCE.derivePublicKey(KeyFiles.readPrivateKey(file));
    output.print(new Result(file, publicKey), publicKey.toString());
    return ExitCode.OK;
  }
}
