package io.kestrel.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.crypto.KeyFiles;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.file.AtomicFiles;
import io.kestrel.storage.disk.FileSystemDirectory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** Observes the {@code fsync} calls on real directories, which the simulated disk cannot check. */
class DurableNamesTest {
  private static final PrivateKey KEY = PrivateKey.generate(new Random(1));

  @TempDir private Path directory;

  @Test
  void syncsNameOfKeyFile() throws Throwable {
    assertThat(listSyncedPaths(() -> KeyFiles.writePrivateKey(directory.resolve("a.key"), KEY)))
        .contains(directory);
  }

  @Test
  void syncsEveryNameThatLeadsToNewReplica() throws Throwable {
    Path replica = directory.resolve("parent/replica");
    ReplicaDirectory.Options options =
        new ReplicaDirectory.Options(
            "lagos",
            null,
            "lagos-5",
            "host:1",
            "host:2",
            null,
            Path.of("genesis.toml"),
            List.of(),
            null);

    assertThat(
            listSyncedPaths(
                () -> new ReplicaDirectory(replica).initialize(options, KEY, List.of())))
        .contains(directory, replica.getParent(), replica);
  }

  @Test
  void syncsNameOfSubdirectoryThatKilledProcessCreated() throws Throwable {
    Files.createDirectory(directory.resolve("log"));

    assertThat(listSyncedPaths(() -> new FileSystemDirectory(directory).openSubdirectory("log")))
        .contains(directory);
  }

  @Test
  void syncsReplacementBeforeItsRename() throws Throwable {
    Path temporaryFile = Files.writeString(directory.resolve("state.tmp"), "new");
    Path file = Files.writeString(directory.resolve("state"), "old");

    assertThat(listSyncedPaths(() -> AtomicFiles.replaceFile(temporaryFile, file)))
        .contains(temporaryFile);
    assertThat(file).hasContent("new");
  }

  private List<Path> listSyncedPaths(Executable action) throws Throwable {
    Path eventFile = directory.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      action.execute();
      recording.dump(eventFile);
    }
    return RecordingFile.readAllEvents(eventFile).stream()
        .map(event -> Path.of(event.getString("path")))
        .toList();
  }
}
