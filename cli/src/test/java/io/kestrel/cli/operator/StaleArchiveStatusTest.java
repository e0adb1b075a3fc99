package io.kestrel.cli.operator;

import static io.kestrel.cli.operator.OperatorTestBase.assertFailure;
import static io.kestrel.cli.operator.OperatorTestBase.waitUntil;

import io.kestrel.cli.CommandResult;
import io.kestrel.cli.training.EmbeddedNetwork;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class StaleArchiveStatusTest {
  @Test
  void failsInARegionThatIsCutOffFromTheMajority(@TempDir Path directory) throws Exception {
    try (EmbeddedNetwork network = new EmbeddedNetwork(directory)) {
      network.start("lagos", "sydney");
      Object[] command = network.addProfile("archive", "status");
      waitUntil(() -> CommandResult.runCommand(command).exitCode() == 0);

      for (int number = 1; number <= 4; number++) {
        network.stopReplica("sydney-" + number);
      }

      assertFailure(1, "its ledger may be stale", command);
    }
  }
}
