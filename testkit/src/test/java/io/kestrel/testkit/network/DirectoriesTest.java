package io.kestrel.testkit.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoriesTest {
  @Test
  void copiesATreeWhoseFilesDisappearMeanwhile(@TempDir Path directory) throws Exception {
    Path source = directory.resolve("source");
    Path temporary = Files.createDirectories(source.resolve("temporary"));
    Files.writeString(source.resolve("kept"), "content");
    for (int index = 0; index < 1_000; index++) {
      Files.createFile(temporary.resolve("file-" + index));
    }
    FutureTask<Path> deletion =
        new FutureTask<>(
            () -> {
              Directories.deleteTree(temporary);
              return temporary;
            });

    Thread.ofPlatform().start(deletion);
    Directories.copyTree(source, directory.resolve("copy"));

    assertThat(deletion.get()).doesNotExist();
    assertThat(directory.resolve("copy/kept")).hasContent("content");
  }
}
