package io.kestrel.testkit.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainLink;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.RequestHeader;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.testkit.disk.SimulatedDisk;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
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
      harness.pipeline.executeAll();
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
    Transfer transfer = new Transfer(new UUID(0, 1), 1, 2, 1, "EUR", new byte[0]);
    Request request =
        Request.create(
            0,
            0,
            0,
            0,
            Collections.nCopies(RequestHeader.MAX_TRANSFER_COUNT, transfer),
            _ -> Signature.fromBytes(new byte[Signature.SIZE]));
    List<MarkedRequest> requests =
        Collections.nCopies(24, new MarkedRequest(request, new BitSet()));
    Payload payload = new Payload(requests, List.of(), List.of(), List.of(), null);
    for (int count = 0; count < 50; count++) {
      ChainLink link = appendBatch(payload);

      assertThat(loadPayloadBuffer(link)).isSameAs(loadPayloadBuffer(link));
      harness.chains.archiveLinks(chain, chain.getHeight());
    }
  }

  private byte[] loadPayloadBuffer(ChainLink link) {
    return harness.chains.loadPayload(link).requests().getFirst().request().getBuffer();
  }

  private ChainLink appendBatch(Payload payload) {
    harness.appendBatch(harness.createBatch(0, ChainHeights.EMPTY, 0, payload));
    return chain.getLastLink();
  }
}
