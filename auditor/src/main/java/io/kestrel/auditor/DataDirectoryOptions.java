package io.kestrel.auditor;

import io.kestrel.command.GenesisOption;
import io.kestrel.storage.DataOwnership;
import io.kestrel.storage.FileStorage;
import io.kestrel.support.InputException;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The options that name a ledger on disk. */
final class DataDirectoryOptions extends GenesisOption {
  @Option(
      names = "--data-directory",
      required = true,
      paramLabel = "DIR",
      description = "A replica's data directory or a backup of it. Its entries are only read.")
  private Path dataDirectory;

  /** Returns the directory, after checking that it holds a ledger of the genesis's network. */
  Path getDataDirectory() throws IOException {
    if (!FileStorage.isDataDirectory(dataDirectory)) {
      throw new InputException(
          "--data-directory=%s holds no ledger, expected the data_directory of a replica.toml"
              .formatted(dataDirectory));
    }
    new DataOwnership(dataDirectory).requireNetwork(readGenesis().getNetworkId());
    return dataDirectory;
  }
}
