package io.kestrel.storage.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.core.store.ArchiveUnavailableException;
import io.kestrel.storage.disk.ByteRangeSource;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What every real store must do. */
abstract class ObjectStoreContract {
  @TempDir Path directory;

  /** Returns an empty store. */
  abstract ObjectStore createStore() throws IOException;

  abstract ObjectStore openAbsentStore() throws IOException;

  @Test
  void createsEachObjectOnceAndReadsItsRanges() throws IOException {
    ObjectStore store = createStore();
    byte[] content = new byte[9 << 20];
    new SplittableRandom(1).nextBytes(content);

    store.createObject("first", ByteRangeSource.wrap(content));
    store.createObject("first", ByteRangeSource.wrap(new byte[content.length - 1]));

    assertThat(store.getSize("first")).isEqualTo(content.length);
    assertThat(store.readRange("first", 0, content.length)).isEqualTo(content);
    assertThat(store.readRange("first", content.length - 3, 100))
        .isEqualTo(Arrays.copyOfRange(content, content.length - 3, content.length));
    assertThat(store.readRange("first", content.length + 1L, 100)).isNullOrEmpty();
    assertThat(store.getSize("second")).isEqualTo(ObjectStore.ABSENT);
    assertThat(store.readRange("second", 0, 1)).isNull();
    assertThat(store.listNames("f")).containsExactly("first");
  }

  @Test
  void keepsItsFirstOwner() throws IOException {
    ObjectStore store = createStore();

    assertThat(ObjectStores.readOwner(store)).isNull();
    assertThat(ObjectStores.assignStore(store, "lagos")).isEqualTo("lagos");
    assertThat(ObjectStores.assignStore(store, "sydney")).isEqualTo("lagos");
  }

  @Test
  void absentStoreIsNotCreated() throws IOException {
    ObjectStore store = openAbsentStore();

    assertThatThrownBy(() -> ObjectStores.assignStore(store, "lagos"))
        .isInstanceOf(ArchiveUnavailableException.class);
  }
}
