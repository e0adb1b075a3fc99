package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AccessTokenTest {
  @Test
  void gatewaysThatStartTogetherShareOneToken(@TempDir Path directory) throws Exception {
    int gatewayCount = 4;
    int roundCount = 50;
    try (ExecutorService threads = Executors.newFixedThreadPool(gatewayCount)) {
      for (int round = 0; round < roundCount; round++) {
        Path file = directory.resolve("token-" + round);
        CyclicBarrier start = new CyclicBarrier(gatewayCount);
        Callable<AccessToken> readToken =
            () -> {
              start.await();
              return AccessToken.readOrCreate(file);
            };

        for (Future<AccessToken> token :
            threads.invokeAll(Collections.nCopies(gatewayCount, readToken))) {
          assertThat(token.get().matchesHeader("Bearer " + Files.readString(file))).isTrue();
        }
      }
    }
    assertThat(directory.toFile().list()).hasSize(roundCount);
  }
}
