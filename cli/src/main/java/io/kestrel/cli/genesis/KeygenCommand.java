package io.kestrel.cli.genesis;

import static java.util.Objects.requireNonNullElse;

import io.kestrel.command.OutputOptions;
import io.kestrel.command.key.KeyLocation;
import io.kestrel.protocol.crypto.PublicKey;
import java.io.IOException;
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
  private record Result(String keyFile, PublicKey publicKey) {}

  private static final class KeyOptions {
    @Option(
        names = "--output",
        paramLabel = "KEY",
        converter = KeyLocation.Converter.class,
        description =
            "The key file to create, with mode 0600, or the PKCS#11 URI of a key to generate in an"
                + " HSM.")
    @Nullable KeyLocation created;

    @Option(
        names = "--show",
        paramLabel = "KEY",
        converter = KeyLocation.Converter.class,
        description = "Print the public key of an existing key file or PKCS#11 URI instead.")
    @Nullable KeyLocation existing;
  }

  @ArgGroup(multiplicity = "1")
  private KeyOptions keyOptions = new KeyOptions();

  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    KeyLocation key = requireNonNullElse(keyOptions.created, keyOptions.existing);
    if (keyOptions.created != null) {
      key.generateKey();
    }
    PublicKey publicKey = key.openSigner().getPublicKey();
    output.print(new Result(key.toString(), publicKey), publicKey.toString());
    return ExitCode.OK;
  }
}
