package io.kestrel.testkit.runner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.server.local.RunFailure;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class PacketRunTest {
  @Test
  void failureOfOneHostIsReportedWhileAnEarlierHostRuns() throws IOException {
    Process runningHost = new ProcessBuilder("sleep", "120").start();
    try {
      List<Process> hosts = List.of(runningHost, new ProcessBuilder("false").start());

      assertThatThrownBy(() -> PacketRun.waitForHosts(hosts, List.of("lagos", "sydney")))
          .isInstanceOf(RunFailure.class)
          .hasMessageContaining("region=sydney ended with exitCode=1");
      assertThat(runningHost.isAlive()).isTrue();
    } finally {
      runningHost.destroy();
    }
  }
}
