package io.kestrel.cli.dashboard;

import io.kestrel.cli.operator.RegionSessions;
import io.kestrel.command.AddressConverter;
import io.kestrel.command.OutputOptions;
import io.kestrel.command.TimeoutOption;
import io.kestrel.command.profile.ClientProfile;
import io.kestrel.command.profile.ProfileOptions;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.membership.HostPort;
import io.kestrel.support.GenesisFile;
import io.kestrel.support.InputException;
import io.kestrel.support.ListenAddress;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code kestrel dashboard}. */
@Command(
    name = "dashboard",
    description = {
      "Serve a live web page of the network's regions and replicas, until it is interrupted.",
      "The page is read-only, shows no bank's data, and has no login."
    },
    footer = "%nExample:%n  kestrel dashboard --profile operator.toml")
public final class DashboardCommand implements Callable<Integer> {
  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      defaultValue = "127.0.0.1:7500",
      converter = AddressConverter.class,
      description = "Where to serve the page. Default: ${DEFAULT-VALUE}.")
  private String listenAddress;

  @Option(
      names = "--behind-proxy",
      description =
          "Allow any --listen address and Host header, because a proxy provides TLS and a login.")
  private boolean isBehindProxy;

  @Mixin private ProfileOptions profileOptions;
  @Mixin private TimeoutOption timeout;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClientProfile profile = profileOptions.readProfile();
    try (RegionSessions sessions = new RegionSessions(profile, timeout)) {
      // An unusable profile must fail now, and not at the first request.
      sessions.getOperator(profile.region());
      try (Dashboard dashboard = startDashboard(profile, sessions)) {
        output.print(
            Map.of("url", dashboard.getUrl()), "The dashboard is at " + dashboard.getUrl());
        new CountDownLatch(1).await();
      }
    }
    return ExitCode.OK;
  }

  private Dashboard startDashboard(ClientProfile profile, RegionSessions sessions)
      throws IOException {
    ListenAddress address = ListenAddress.resolveHost("--listen", HostPort.parse(listenAddress));
    if (!isBehindProxy && !address.isLoopback()) {
      throw new InputException(
          "--listen=%s is not loopback, and the dashboard has no TLS and no login; pass --behind-proxy if a proxy provides both"
              .formatted(address.hostPort()));
    }
    Genesis genesis = GenesisFile.read(profile.genesisFile());
    return address.bindSocket(
        socketAddress ->
            new Dashboard(
                socketAddress, genesis, profile.region(), sessions::getOperator, isBehindProxy));
  }
}
