package io.kestrel.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HostResolverTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @Test
  void blockedLookupsDelayNoOtherHost() {
    CompletableFuture<Void> timeout = new CompletableFuture<>();
    HostResolver resolver =
        new HostResolver(
            host -> {
              if (host.startsWith("lost-")) {
                timeout.join();
                throw new UnknownHostException(host);
              }
              return new InetAddress[] {InetAddress.getLoopbackAddress()};
            });
    List<CompletableFuture<List<InetAddress>>> blocked =
        IntStream.range(0, 13).mapToObj(index -> resolver.resolveHost("lost-" + index)).toList();

    try {
      assertThat(resolver.resolveHost("healthy")).succeedsWithin(TIMEOUT);
      assertThat(resolver.resolveHost("lost-0")).isSameAs(blocked.getFirst());
    } finally {
      timeout.complete(null);
    }
    assertThat(blocked.getFirst())
        .failsWithin(TIMEOUT)
        .withThrowableThat()
        .withCauseInstanceOf(UnknownHostException.class);
  }
}
