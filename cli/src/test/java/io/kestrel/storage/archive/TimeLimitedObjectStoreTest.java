package io.kestrel.storage.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.core.store.ArchiveUnavailableException;
import io.kestrel.protocol.command.ArchiveLocation;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class TimeLimitedObjectStoreTest extends ObjectStoreContract {
  @Override
  ObjectStore createStore() {
    return openDirectory("");
  }

  @Override
  ObjectStore openAbsentStore() {
    return openDirectory("/absent");
  }

  @Test
  void everyDirectoryHasATimeout() {
    assertThat(createStore()).isInstanceOf(TimeLimitedObjectStore.class);
  }

  @Test
  void hungStoreFailsEachCallAndKeepsABoundedNumberOfThreads() {
    CountDownLatch release = new CountDownLatch(1);
    var hungStore =
        (ObjectStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (_, _, _) -> {
                  release.await();
                  return 1L;
                });
    ObjectStore store = new TimeLimitedObjectStore(hungStore, "/hung", Duration.ofMillis(10));

    try {
      for (int count = 0; count < TimeLimitedObjectStore.MAX_OVERDUE_CALL_COUNT; count++) {
        assertThatThrownBy(() -> store.getSize("owner"))
            .isInstanceOf(ArchiveUnavailableException.class)
            .hasMessageContaining("location=/hung has not responded within");
      }
      assertThatThrownBy(() -> store.getSize("owner")).hasMessageContaining("earlier calls");
    } finally {
      release.countDown();
    }
  }

  private ObjectStore openDirectory(String suffix) {
    return new ObjectStores(directory.resolve("credentials"))
        .openStore(new ArchiveLocation(directory + suffix));
  }
}
