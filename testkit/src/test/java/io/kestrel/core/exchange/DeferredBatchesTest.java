package io.kestrel.core.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.exchange.DeferredBatches.Entry;
import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.CertifiedBatch;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.batch.RestartNonce;
import io.kestrel.testkit.disk.SimulatedDisk;
import io.kestrel.testkit.ordering.ChainHarness;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeferredBatchesTest {
  private final Chain chain =
      new ChainHarness(ChainHarness.createGenesis(2), 0, new SimulatedDisk()).chains.getChain(1);
  private final DeferredBatches deferred = new DeferredBatches();

  /** Otherwise, the proof of {@code child} would also append {@code forgedParent}. */
  @Test
  void rejectsBatchWithWrongParentHash() {
    BatchHeader tip = chain.getTip().header();
    Entry genuineParent = createChild(tip, List.of());
    Entry forgedParent = createChild(tip, List.of(new RestartNonce(1, 1)));
    Entry child = createChild(genuineParent.getHeader(), List.of());
    Entry linkedChild = createChild(forgedParent.getHeader(), List.of());
    assertThat(deferred.addChild(chain, forgedParent)).isTrue();

    assertThat(deferred.addChild(chain, child)).as("addChild with a wrong parentHash").isFalse();

    assertThat(deferred.addChild(chain, linkedChild)).isTrue();
    assertThat(deferred.getEntries()).containsExactly(forgedParent, linkedChild);
  }

  private Entry createChild(BatchHeader parent, List<RestartNonce> nonces) {
    Payload payload = new Payload(List.of(), List.of(), List.of(), nonces, null);
    Batch batch = ChainHarness.createChild(parent, parent.imports(), parent.merge(), payload);
    return new Entry(CertifiedBatch.create(null, batch), chain.getExpectedLeader(), 0);
  }
}
