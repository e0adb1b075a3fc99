package io.kestrel.cli.bootstrap;

import io.kestrel.client.BankClient;
import io.kestrel.client.ClientSettings;
import io.kestrel.client.KestrelException;
import io.kestrel.client.RegionConnection;
import io.kestrel.command.AddressConverter;
import io.kestrel.command.CommandFailure;
import io.kestrel.command.OutputOptions;
import io.kestrel.command.profile.ClientProfile;
import io.kestrel.command.profile.ProfileOptions;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.genesis.BootstrapList;
import io.kestrel.protocol.membership.HostPort;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.support.InputException;
import io.kestrel.support.ListenAddress;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code kestrel bootstrap}. */
@Command(
    name = "bootstrap",
    description = {
      "Serve the stable addresses of bootstrap.txt, until it is interrupted.",
      "It follows the membership, and forwards each connection to a current voter of the region."
    },
    footer =
        "%nExample:%n  kestrel bootstrap --region lagos --listen-host 0.0.0.0 --profile"
            + " operator.toml")
public final class BootstrapCommand implements Callable<Integer> {
  private static final Duration KEY_CHECK_INTERVAL = Duration.ofSeconds(2);
  private static final Set<ErrorCode> KEY_ERROR_CODES =
      Set.of(ErrorCode.UNKNOWN_KEY, ErrorCode.KEY_REVOKED, ErrorCode.UNAUTHENTICATED);

  @Option(
      names = "--region",
      paramLabel = "NAME",
      description = "The region to serve. Default: all in the file.")
  private @Nullable String regionName;

  @Option(
      names = "--listen-host",
      paramLabel = "HOST",
      description = "The local address to listen on. Default: the hosts in the file.")
  private @Nullable String listenHost;

  @Option(
      names = "--seed",
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description = "A running replica's API address, for when the profile knows none.")
  private List<String> seedAddresses = new ArrayList<>();

  @Mixin private ProfileOptions profileOptions;
  @Mixin private OutputOptions output;

  private final Map<InetSocketAddress, TcpForwarder> forwarders = new HashMap<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClientProfile profile = profileOptions.readProfile().withMoreSeeds(seedAddresses);
    List<BootstrapList.Region> regions =
        BootstrapList.readBeside(profile.genesisFile()).regions().stream()
            .filter(region -> regionName == null || region.name().equals(regionName))
            .toList();
    if (regions.isEmpty()) {
      throw new InputException(
          "%s has no line for %s, expected REGION API_HOST:PORT [PEER_HOST:PORT]"
              .formatted(
                  profile.genesisFile().resolveSibling(BootstrapList.FILE_NAME),
                  regionName == null ? "any region" : "--region=" + regionName));
    }
    try (RegionConnection connection = profile.openConnection(ClientSettings.DEFAULT)) {
      Supplier<CompletableFuture<?>> authenticatedCall = authenticate(connection, profile);
      for (BootstrapList.Region region : regions) {
        startForwarder(
            region.apiAddress(),
            () -> listAddresses(connection, region.name(), Member::apiAddress));
        if (region.peerAddress() != null) {
          startForwarder(
              region.peerAddress(),
              () -> listAddresses(connection, region.name(), Member::peerAddress));
        }
      }
      List<String> names = regions.stream().map(BootstrapList.Region::name).distinct().toList();
      output.print(
          Map.of("regions", names),
          "Serving the bootstrap addresses of " + String.join(", ", names));
      while (true) {
        requireAcceptedKey(authenticatedCall.get());
        Thread.sleep(KEY_CHECK_INTERVAL);
      }
    } finally {
      for (TcpForwarder forwarder : forwarders.values()) {
        forwarder.close();
      }
    }
  }

  /** With a refused key, the targets would silently stay the voters of today. */
  private static void requireAcceptedKey(CompletableFuture<?> call) throws InterruptedException {
    try {
      call.get();
    } catch (ExecutionException exception) {
      if (exception.getCause() instanceof KestrelException failure
          && KEY_ERROR_CODES.contains(failure.getCode())) {
        throw new CommandFailure(
            "cannot follow the membership with the profile's key (%s); restart with a registered key"
                .formatted(failure.getMessage()),
            exception);
      }
    }
  }

  /**
   * Any registered key may follow the membership, so a bank without accounts is enough. Returns a
   * call that needs the key.
   */
  private static Supplier<CompletableFuture<?>> authenticate(
      RegionConnection connection, ClientProfile profile) throws IOException {
    Integer bankId = profile.bankId();
    if (bankId == null) {
      return connection.openOperator(profile.readSigner())::getMembership;
    }
    BankClient bank = connection.openBank(bankId, profile.keyId(), profile.readSigner());
    return () -> bank.findTransfer(new UUID(0, 0));
  }

  private static List<String> listAddresses(
      RegionConnection connection, String region, Function<Member, String> getAddress) {
    return connection
        .getClusterId(region)
        .thenCompose(clusterId -> connection.getConfiguration(clusterId, 0))
        .thenApply(
            configuration ->
                configuration.voters().stream().map(Voter::member).map(getAddress).toList())
        .exceptionally(_ -> List.of())
        .join();
  }

  private void startForwarder(String publicAddress, Supplier<List<String>> targets)
      throws IOException {
    HostPort hostPort = HostPort.parse(publicAddress);
    ListenAddress address =
        listenHost == null
            ? ListenAddress.resolveHost("address", hostPort)
            : ListenAddress.resolveHost("--listen-host", new HostPort(listenHost, hostPort.port()));
    try {
      if (!forwarders.containsKey(address.socketAddress())) {
        forwarders.put(
            address.socketAddress(),
            address.bindSocket(socketAddress -> new TcpForwarder(socketAddress, targets)));
      }
    } catch (IOException exception) {
      throw new IOException(
          exception.getMessage() + ", with --region and --listen-host", exception);
    }
  }
}
