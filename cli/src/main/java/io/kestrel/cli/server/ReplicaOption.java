package io.kestrel.cli.server;

import io.kestrel.server.ReplicaDirectory;
import io.kestrel.server.config.ReplicaConfiguration;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --config} option. */
public final class ReplicaOption {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The replica.toml that 'kestrel init' wrote, or its directory.")
  private Path path;

  public ReplicaConfiguration readConfiguration() {
    return ReplicaConfiguration.read(
        Files.isDirectory(path) ? new ReplicaDirectory(path).getConfigurationFile() : path);
  }
}
