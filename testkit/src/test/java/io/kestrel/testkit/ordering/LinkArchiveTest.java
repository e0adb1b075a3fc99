package io.kestrel.testkit.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainLink;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.testkit.disk.SimulatedDisk;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class LinkArchiveTest {
  private final ChainHarness harness =
      new ChainHarness(ChainHarness.createGenesis(1), 0, new SimulatedDisk());
  private final Chain chain = harness.chains.getChain(0);

  @Test
  void executedLinksAreNotRetainedAsObjectsAndSurvivePruning() {
    List<ChainLink> links = new ArrayList<>(List.of(chain.getLastLink()));
    for (int height = 1; height <= 40; height++) {
      links.add(appendBatch(Payload.EMPTY));
      harness.executor.executeAll();
      if (height % 15 == 0) {
        harness.chains.prune(
            ChainHeights.create(new TreeMap<>(Map.of(0, height - 6L))), _ -> false);
      }
    }

    assertThat(chain.getBaseHeight()).isEqualTo(24);
    for (int height = 24; height < 40; height++) {
      assertThat(chain.getLink(height))
          .isNotSameAs(links.get(height))
          .usingRecursiveComparison()
          .isEqualTo(links.get(height));
    }
  }

  @Test
  void archivingUnexecutedLinksFreesThePayloadCache() {
    Payload payload =
        new Payload(
            List.of(),
            Collections.nCopies(Payload.MAX_COMMAND_COUNT, new EncodedCommand(new byte[128 << 10])),
            List.of(),
            List.of(),
            null);
    for (int count = 0; count < 50; count++) {
      ChainLink link = appendBatch(payload);

      assertThat(harness.chains.loadPayload(link)).isSameAs(harness.chains.loadPayload(link));
      harness.chains.archiveLinks(chain, chain.getHeight());
    }
  }

  private ChainLink appendBatch(Payload payload) {
    harness.appendBatch(harness.createBatch(0, ChainHeights.EMPTY, 0, payload));
    return chain.getLastLink();
  }
}
