package io.kestrel.storage.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.protocol.VerificationException;
import io.kestrel.storage.disk.ByteRangeSource;
import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;

class DirectoryObjectStoreTest extends ObjectStoreContract {
  @Override
  ObjectStore createStore() {
    return new DirectoryObjectStore(directory);
  }

  @Override
  ObjectStore openAbsentStore() {
    return new DirectoryObjectStore(directory.resolve("absent"));
  }

  @Test
  void ordinaryDirectoryIsNotWriteOnce() {
    assertThat(createStore().isWriteOnce()).isFalse();
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void acceptsNoLinkAndNoWritableFile() throws IOException {
    ObjectStore store = createStore();
    store.createObject("sealed", ByteRangeSource.wrap(new byte[1]));
    Files.createSymbolicLink(
        directory.resolve("link"), Files.write(directory.resolve("writable"), new byte[1]));

    store.requireDurable("sealed");
    assertThat(store.readRange("link", 0, 1)).isNull();
    assertThatThrownBy(() -> store.requireDurable("writable"))
        .isInstanceOf(VerificationException.class);
  }
}
