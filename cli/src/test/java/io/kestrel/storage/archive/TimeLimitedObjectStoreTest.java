package io.kestrel.storage.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.core.store.ArchiveUnavailableException;
import io.kestrel.protocol.command.ArchiveLocation;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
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
    AtomicLong nowNanos = new AtomicLong();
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
    ObjectStore store =
        new TimeLimitedObjectStore(hungStore, "/hung", Duration.ofMillis(10), nowNanos::get);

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

  @Test
  void storeWorksAgainAlthoughItsEarlierCallsStayBlocked() {
    AtomicLong nowNanos = new AtomicLong();
    CountDownLatch release = new CountDownLatch(1);
    var remountedStore =
        (ObjectStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (_, _, arguments) -> {
                  if (arguments[0].equals("blocked")) {
                    release.await();
                  }
                  return 1L;
                });
    ObjectStore store =
        new TimeLimitedObjectStore(remountedStore, "/hung", Duration.ofSeconds(3), nowNanos::get);

    try {
      try (var callers = Executors.newVirtualThreadPerTaskExecutor()) {
        for (int count = 0; count < TimeLimitedObjectStore.MAX_OVERDUE_CALL_COUNT; count++) {
          var _ = callers.submit(() -> store.getSize("blocked"));
        }
      }
      assertThatThrownBy(() -> store.getSize("owner")).hasMessageContaining("earlier calls");

      nowNanos.addAndGet(Duration.ofSeconds(10).toNanos());

      assertThat(store.getSize("owner")).isOne();
      assertThat(store.getSize("owner")).as("the call after the trial").isOne();
      assertThatThrownBy(() -> store.getSize("blocked"))
          .as("the object's own trial")
          .hasMessageContaining("has not responded within");
      assertThatThrownBy(() -> store.getSize("blocked")).hasMessageContaining("earlier calls");
    } finally {
      release.countDown();
    }
  }

  private ObjectStore openDirectory(String suffix) {
    return new ObjectStores(directory.resolve("credentials"))
        .openStore(new ArchiveLocation(directory + suffix));
  }
}
