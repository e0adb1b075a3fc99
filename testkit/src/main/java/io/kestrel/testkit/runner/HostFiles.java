package io.kestrel.testkit.runner;

import io.kestrel.storage.FileStorage;
import io.kestrel.storage.entries.SegmentScanner.EntryVisitor;
import io.kestrel.support.InputException;
import io.kestrel.testkit.load.OutcomeFiles;
import java.nio.file.Path;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The output directory of one machine in a split run. It also holds {@link OutcomeFiles}. */
record HostFiles(Path directory) {
  static final int VERSION = 3;

  private static final JsonMapper MAPPER = new JsonMapper();

  /**
   * The content of {@code host.json}, which is written last and gives the version of all the files.
   *
   * @param runId equal on machines that ran the same workload, hosts file and options
   * @param startEpochSecond the part of the keys' seed that is not in the workload
   * @param ledgerSize the entries in this directory's ledger; 0 if it has none
   */
  record Manifest(
      int version,
      String host,
      String runId,
      long startEpochSecond,
      long ledgerSize,
      HostRecord record) {}

  void writeManifest(Manifest manifest) {
    MAPPER.writeValue(directory.resolve("host.json"), manifest);
  }

  Manifest readManifest() {
    Path file = directory.resolve("host.json");
    try {
      JsonNode tree = MAPPER.readTree(file);
      int version = tree.path("version").asInt(0);
      if (version != VERSION) {
        throw new InputException(
            "%s has version=%d, expected %d; merge with the release that wrote it"
                .formatted(file, version, VERSION));
      }
      return MAPPER.treeToValue(tree, Manifest.class);
    } catch (JacksonException exception) {
      throw new InputException(
          "%s is missing or damaged, expected the output of 'kestrel bench-host': %s"
              .formatted(file, exception.getOriginalMessage()),
          exception);
    }
  }

  /** Hard-links the entries of a stopped replica, so that a long ledger needs no second copy. */
  void linkLedger(StoppedLedger ledger) {
    FileStorage.linkEntries(ledger.dataDirectory(), getLedgerDirectory());
  }

  long scanLedger(EntryVisitor visitor) {
    return FileStorage.scanEntries(getLedgerDirectory(), visitor);
  }

  private Path getLedgerDirectory() {
    return directory.resolve("ledger");
  }
}
