package io.kestrel.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.FileSystemDirectory;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogFilesTest {
  private static final int FILE_BYTES = 4_096;

  private final Queue<Runnable> tasksBeforeSync = new ArrayDeque<>();

  @Test
  void reusesNoPrunedFileBeforeItsRenameIsDurable(@TempDir Path path) {
    Directory directory = interceptSyncs(new FileSystemDirectory(path));
    new LogFiles(directory, FILE_BYTES, new Random(1)).prepareFile(1, /* isSparse= */ false);
    String prunedName = LogFiles.getFileName(1);
    byte[] prunedContent = directory.readFile(prunedName);
    // A crash has left a free file with the name that the pruned file gets.
    String freeName = prunedName.replace(LogFiles.LOG_SUFFIX, ".free");
    directory.openForWriting(freeName).close();
    LogFiles files = new LogFiles(directory, FILE_BYTES, new Random(2));
    tasksBeforeSync.add(() -> files.prepareFile(2, /* isSparse= */ false));

    files.freeFilesBelow(2);

    assertThat(files.listSequences()).containsExactly(2L);
    assertThat(directory.readFile(freeName)).isEqualTo(prunedContent);
  }

  private Directory interceptSyncs(Directory directory) {
    return (Directory)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Directory.class},
            (_, method, arguments) -> {
              if (method.getName().equals("sync") && !tasksBeforeSync.isEmpty()) {
                tasksBeforeSync.remove().run();
              }
              return method.invoke(directory, arguments);
            });
  }
}
