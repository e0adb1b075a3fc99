package io.kestrel.gateway;

import static java.util.Objects.requireNonNullElse;

import io.kestrel.client.BankClient;
import io.kestrel.command.AddressConverter;
import io.kestrel.command.OutputOptions;
import io.kestrel.command.profile.ConnectionOptions;
import io.kestrel.command.profile.ProfileConnection;
import io.kestrel.protocol.membership.HostPort;
import io.kestrel.support.InputException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code kestrel gateway} command. */
@Command(
    name = "gateway",
    description = {
      "Serve a bank's transfers and reads over HTTP/JSON, until interrupted.",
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
              + " appended.")
  private @Nullable Path tokenFile;

  @Mixin private ConnectionOptions connectionOptions;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    HostPort hostPort = HostPort.parse(listenAddress);
    InetSocketAddress address = new InetSocketAddress(hostPort.host(), hostPort.port());
    try (ProfileConnection connection = connectionOptions.openConnection()) {
      BankClient bank = connection.getBank();
      Path file =
          requireNonNullElse(tokenFile, Path.of(connection.getProfile().keyFile() + ".token"));
      try (Gateway gateway = startGateway(address, AccessToken.readOrCreate(file), bank)) {
        if (!address.getAddress().isLoopbackAddress()) {
          output.printProgress(
              "warning: --listen=%s is not loopback, and HTTP is unencrypted; put a TLS proxy in front"
                  .formatted(listenAddress));
        }
        String url = "http://" + listenAddress;
        output.print(
            new Result(url, file),
            "Serving bank %d at %s with the token in %s".formatted(bank.getBankId(), url, file));
        gateway.serveUntilShutdown();
      }
    }
    return ExitCode.OK;
  }

  private Gateway startGateway(InetSocketAddress address, AccessToken token, BankClient bank)
      throws IOException {
    try {
      return new Gateway(address, token, bank);
    } catch (SocketException exception) {
      throw new InputException(
          "cannot listen on %s: %s; choose another address with --listen"
              .formatted(listenAddress, exception.getMessage()),
          exception);
    }
  }
}
