package io.kestrel.cli.compatibility;

import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.testkit.fixture.KestrelProcess;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import org.apache.commons.io.file.PathUtils;

/** The files of one fixture in {@link #ARCHIVE_DIRECTORY}, unpacked in {@code directory}. */
record StoredLedger(Path directory) {
  static final Path ARCHIVE_DIRECTORY = KestrelProcess.CHECKOUT.resolve("cli/src/test/ledgers");
  static final String REGION = "lagos";

  static StoredLedger unpackArchive(Path archive, Path directory) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(archive)) {
      PathUtils.copyDirectory(zip.getPath("/"), directory);
    }
    StoredLedger ledger = new StoredLedger(directory);
    Files.setPosixFilePermissions(
        ledger.getIdentityKeyFile(), PosixFilePermissions.fromString("rw-------"));
    return ledger;
  }

  static String formatTreeHead(TreeHead head) {
    return head.size() + ":" + head.root();
  }

  /** Compression matters: the log's files are preallocated with megabytes of zeros. */
  void writeArchive(Path archive) throws IOException {
    Files.deleteIfExists(archive);
    try (FileSystem zip = FileSystems.newFileSystem(archive, Map.of("create", true))) {
      PathUtils.copyDirectory(directory, zip.getPath("/"));
    }
  }

  Path getGenesisFile() {
    return directory.resolve("genesis.toml");
  }

  Path getIdentityKeyFile() {
    return directory.resolve("identity.key");
  }

  Path getDataDirectory() {
    return directory.resolve("data");
  }

  Path getReceiptDirectory() {
    return directory.resolve("receipts");
  }

  /** Holds {@code SIZE:ROOT} of the whole ledger. */
  Path getTreeHeadFile() {
    return directory.resolve("tree-head.txt");
  }
}
