package io.kestrel.command;

import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.support.GenesisFile;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --genesis} option of a command that has no profile. */
public class GenesisOption {
  @Option(
      names = "--genesis",
      required = true,
      paramLabel = "FILE",
      description = "The network's genesis file.")
  private Path file;

  public final Genesis readGenesis() {
    return GenesisFile.read(file);
  }
}
