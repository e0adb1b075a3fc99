package io.kestrel.testkit.baseline;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.store.PositionRange;
import io.kestrel.core.store.WriteAheadLog;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.merkle.MerkleProof;
import io.kestrel.storage.FileStorage;
import io.kestrel.storage.disk.DiskFile;
import io.kestrel.storage.disk.FileSystemDirectory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WriteOnceEntryStoreTest {
  @Test
  void returnsAndProvesTheEntriesFromAThirdOfTheirBytes(@TempDir Path directory) {
    try (FileStorage files = FileStorage.open(directory, Runnable::run, _ -> {});
        DiskFile file = FileSystemDirectory.create(directory).openForWriting("references")) {
      WriteAheadLog log = files.getStorage().log();
      log.replay((_, _) -> {});
      WriteOnceEntryStore store = new WriteOnceEntryStore(log, file);
      SplittableRandom random = new SplittableRandom(1);
      List<byte[]> expected = new ArrayList<>();
      for (int index = 0; index < 50; index++) {
        SampleBatch batch = SampleBatch.create(index % 5, 3, random.nextInt(200), random);
        batch.appendTo(log, store);
        expected.addAll(batch.entries());
      }
      store.flush(() -> {});

      assertThat(store.readEntries(new PositionRange(0, expected.size()), Integer.MAX_VALUE))
          .containsExactlyElementsOf(expected);
      MerkleFrontier tree = new MerkleFrontier();
      expected.forEach(tree::append);
      MerkleProof.createRangeProof(store, 100, 300, expected.size())
          .verifyRange(tree.getTreeHead(), 100, expected.subList(100, 400));
      assertThat(file.getSize())
          .isLessThan(expected.stream().mapToLong(entry -> entry.length).sum() / 3);
    }
  }
}
