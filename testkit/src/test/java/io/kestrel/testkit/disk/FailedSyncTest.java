package io.kestrel.testkit.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.DiskFile;
import io.kestrel.storage.disk.RecordFile;
import org.junit.jupiter.api.Test;

/** The kernel reports a failed writeback once, and a later sync succeeds without those bytes. */
class FailedSyncTest {
  private final SimulatedDisk disk = new SimulatedDisk();
  private final Directory directory = disk.getRoot();

  @Test
  void recordFileFailsEverySyncAfterAFailedOne() {
    RecordFile file = new RecordFile(directory, "records", _ -> {});
    file.append(writer -> writer.writeLong(1));
    disk.setPoolFull(true);
    assertThatThrownBy(file::sync).hasMessageContaining("No space left");
    disk.setPoolFull(false);

    assertThatThrownBy(file::close).hasMessageContaining("No space left");
  }

  @Test
  void reloadDropsTheBytesOfAFailureThatItIsTheFirstToSee() {
    try (DiskFile file = directory.openForWriting("file")) {
      file.write(0, new byte[] {1, 2}, 2);
    }
    disk.setPoolFull(true);

    directory.reloadFromDisk("file");

    assertThat(directory.readFile("file")).containsExactly(0, 0);
  }
}
