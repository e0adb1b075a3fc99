package io.kestrel.gateway;

import static java.util.Objects.requireNonNullElse;

import io.kestrel.client.BankClient;
import io.kestrel.command.AddressConverter;
import io.kestrel.command.OutputOptions;
import io.kestrel.command.profile.ConnectionOptions;
import io.kestrel.command.profile.ProfileConnection;
import io.kestrel.paymentfiles.migration.BankMigrateCommand;
import io.kestrel.protocol.membership.HostPort;
import io.kestrel.support.InputException;
import io.kestrel.support.ListenAddress;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code kestrel gateway} command. */
@Command(
    name = "gateway",
    description = {
      "Serve a bank's transfers and reads over HTTP, as JSON or ISO 20022, until interrupted.",
      "It signs requests and verifies answers. GET /openapi.json describes it."
    },
    footer = "%nExample:%n  kestrel gateway --profile bank.toml --listen 127.0.0.1:7400")
public final class GatewayCommand implements Callable<Integer> {
  record Result(String url, Path tokenFile) {}

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description = "Default: ${DEFAULT-VALUE}.")
  private String listenAddress = "127.0.0.1:7400";

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description =
          "The bearer token, created if absent. Default: the profile's key file with .token"
              + " appended; for a key in an HSM, the profile with .token appended.")
  private @Nullable Path tokenFile;

  @Option(
      names = "--read-token-file",
      paramLabel = "FILE",
      description = "A second token, created if absent, that permits only reads and metrics.")
  private @Nullable Path readTokenFile;

  @ArgGroup(exclusive = false)
  private @Nullable TlsOptions tlsOptions;

  @Option(
      names = "--behind-proxy",
      description =
          "Serve plain HTTP on an address that is not loopback, because a proxy provides TLS.")
  private boolean isBehindProxy;

  @Mixin private ConnectionOptions connectionOptions;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ListenAddress address = ListenAddress.resolveHost("--listen", HostPort.parse(listenAddress));
    requireEncryption(address);
    try (ProfileConnection connection = connectionOptions.openConnection()) {
      BankClient bank = connection.getBank();
      Path file = requireNonNullElse(tokenFile, connection.getProfile().getDefaultTokenFile());
      try (Gateway gateway = createGateway(AccessToken.readOrCreate(file), connection)) {
        startListening(gateway, address);

        String url = (tlsOptions == null ? "http://" : "https://") + listenAddress;
        output.print(
            new Result(url, file),
            "Serving bank %d at %s with the token in %s".formatted(bank.getBankId(), url, file));
        gateway.serveUntilShutdown();
      }
    }
    return ExitCode.OK;
  }

  private void requireEncryption(ListenAddress address) {
    if (tlsOptions == null && !isBehindProxy && !address.isLoopback()) {
      throw new InputException(
          "--listen=%s is not loopback, so the token would travel unencrypted; pass --tls-certificate and --tls-key, or --behind-proxy if a proxy provides TLS"
              .formatted(listenAddress));
    }
  }

  private Gateway createGateway(AccessToken token, ProfileConnection connection)
      throws IOException {
    AccessToken readToken = readTokenFile == null ? null : AccessToken.readOrCreate(readTokenFile);
    if (readToken != null && readToken.hasSameValue(token)) {
      throw new InputException(
          "--read-token-file=%s has the token that permits payments, expected another"
              .formatted(readTokenFile));
    }
    return new Gateway(
        token,
        readToken,
        connection.getBank(),
        BankMigrateCommand.createSharedPaymentsFactory(connection),
        connection.getProfile().readSigner(),
        connectionOptions::openConnection);
  }

  private void startListening(Gateway gateway, ListenAddress address) throws IOException {
    TlsOptions.Settings tls = tlsOptions == null ? null : tlsOptions.readSettings();
    address.bindSocket(
        socketAddress -> {
          gateway.startListening(socketAddress, tls);
          return gateway;
        });
  }
}
