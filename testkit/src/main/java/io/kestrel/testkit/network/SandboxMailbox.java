package io.kestrel.testkit.network;

import static java.net.HttpURLConnection.HTTP_OK;

import io.kestrel.protocol.crypto.KeyFiles;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.server.local.PortReservations;
import io.kestrel.support.TomlValue;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** The directory of one region's mailbox in a {@link Sandbox}, with its embedded database. */
record SandboxMailbox(Path directory, String region, String address, String metricsAddress) {
  private static final String ADDRESS_FILE = "addresses.toml";
  private static final String PROFILE_FILE = "mailbox.toml";
  private static final int PROBE_TIMEOUT_MILLIS = 3_000;

  static void create(Path sandboxDirectory, String region, PrivateKey key, PortReservations ports)
      throws IOException {
    Path directory = Files.createDirectory(getDirectory(sandboxDirectory, region));
    KeyFiles.writePrivateKey(directory.resolve("mailbox.key"), key);
    Files.writeString(
        directory.resolve(PROFILE_FILE),
        "genesis = \"../%s\"\nregion = \"%s\"\nkey_file = \"mailbox.key\"\n"
            .formatted(ReplicaFiles.GENESIS_FILE_NAME, region));
    Files.writeString(
        directory.resolve(ADDRESS_FILE),
        "address = \"%s\"\nmetrics_address = \"%s\"\n"
            .formatted(ports.reserveAddress(), ports.reserveAddress()));
  }

  /** A sandbox of an earlier release has none. */
  static Optional<SandboxMailbox> find(Path sandboxDirectory, String region) {
    Path directory = getDirectory(sandboxDirectory, region);
    return Optional.of(directory.resolve(ADDRESS_FILE))
        .filter(Files::exists)
        .map(
            file ->
                TomlValue.readFile(
                    file,
                    root ->
                        new SandboxMailbox(
                            directory,
                            region,
                            root.getChild("address").getAddress(),
                            root.getChild("metrics_address").getAddress())));
  }

  private static Path getDirectory(Path sandboxDirectory, String region) {
    return sandboxDirectory.resolve("mailbox-" + region);
  }

  SandboxService getService() {
    return new SandboxService(
        new ReplicaFiles(directory, directory.resolve("server.log")),
        List.of(
            "mailbox",
            "--profile",
            directory.resolve(PROFILE_FILE).toString(),
            "--listen",
            address,
            "--metrics-listen",
            metricsAddress));
  }

  boolean isReady() {
    try {
      HttpURLConnection probe =
          (HttpURLConnection)
              URI.create("http://" + metricsAddress + "/readyz")
                  .toURL()
                  .openConnection(Proxy.NO_PROXY);
      probe.setConnectTimeout(PROBE_TIMEOUT_MILLIS);
      probe.setReadTimeout(PROBE_TIMEOUT_MILLIS);
      try {
        return probe.getResponseCode() == HTTP_OK;
      } finally {
        probe.disconnect();
      }
    } catch (IOException _) {
      return false;
    }
  }
}
