package io.kestrel.testkit.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.execution.ExecutionListener;
import io.kestrel.core.merge.CutDispatcher;
import io.kestrel.core.stage.CutResult;
import io.kestrel.core.stage.ExecutionPoint;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegionOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.testkit.disk.SimulatedDisk;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The messages between the commit rule and execution. With one cluster, each batch is a cut. */
class CutDispatcherTest {
  private final Genesis genesis = ChainHarness.createGenesis(1);
  private final ChainHarness harness = new ChainHarness(genesis, 0, new SimulatedDisk());
  private final List<Long> executedHeights = new ArrayList<>();

  CutDispatcherTest() {
    harness.executor.addListener(
        new ExecutionListener() {
          @Override
          public void onCutExecuted(BatchHeader cut, boolean endsNetworkEpoch) {
            executedHeights.add(cut.height());
          }
        });
  }

  @Test
  void commitsWithoutExecutionAndSendsOneWindowOfCuts() {
    int cutCount = 2 * CutDispatcher.MAX_IN_FLIGHT_COUNT + 1;
    appendEmptyCuts(harness, cutCount);

    harness.dispatcher.dispatchCuts();

    assertThat(harness.dispatcher.getCommittedHeight(0)).isEqualTo(cutCount);
    assertThat(harness.dispatcher.getUncommittedNanos()).isZero();
    assertThat(countUndeliveredCuts()).isEqualTo(CutDispatcher.MAX_IN_FLIGHT_COUNT);
    harness.links.deliverPending();
    assertThat(executedHeights).isEqualTo(listHeights(1, cutCount));
  }

  @Test
  void windowEndsWithTheCutThatReachesItsBytes() {
    Payload payload = createLargePayload();
    long expectedCount = Math.ceilDiv(CutDispatcher.MAX_IN_FLIGHT_BYTES, payload.toBytes().length);
    for (int index = 0; index <= expectedCount; index++) {
      appendCut(harness, payload);
    }

    harness.dispatcher.dispatchCuts();

    assertThat(countUndeliveredCuts())
        .isEqualTo(expectedCount)
        .isLessThan(CutDispatcher.MAX_IN_FLIGHT_COUNT);
  }

  @Test
  void executionReadsAnUncachedPayloadFromTheLog() {
    appendCut(harness, createLargePayload());
    harness.chains.releasePayload(harness.chains.getChain(0).getLink(1));
    List<Long> requestSizesBytes = new ArrayList<>();
    harness.setResultListener(
        result ->
            ((CutResult.Executed) result)
                .batches()
                .forEach(batch -> requestSizesBytes.add(batch.requestSizeBytes())));

    harness.pipeline.executeAll();

    List<MarkedRequest> requests = createLargePayload().requests();
    assertThat(requestSizesBytes)
        .containsExactly((long) requests.size() * requests.getFirst().request().getSizeBytes());
  }

  @Test
  void sendsNothingAfterACommandUntilItsResultReturns() {
    appendEmptyCuts(harness, 2);
    Operation operation = new RegionOperation.RetireRegion(0, 1);
    appendCut(
        harness,
        ChainHarness.createCommandPayload(
            ChainHarness.KEYS
                .createCommandSigner(genesis)
                .signCommand(Scope.NETWORK, List.of(operation))));
    appendEmptyCuts(harness, 2);

    harness.dispatcher.dispatchCuts();

    assertThat(countUndeliveredCuts()).isEqualTo(3);
    assertThat(harness.dispatcher.getCommittedHeight(0)).isEqualTo(5);
    harness.links.deliverPending();
    assertThat(executedHeights).isEqualTo(listHeights(1, 5));
  }

  /** The cuts in flight end before, at or after the snapshot's. */
  @ParameterizedTest
  @ValueSource(ints = {2, 4, 7})
  void restoreDiscardsTheCutsInFlightAndEachLaterCutExecutesOnce(int inFlightCount) {
    appendEmptyCuts(harness, inFlightCount);
    harness.dispatcher.dispatchCuts();

    harness.executor.restore(createPoint(4));
    harness.links.deliverPending();
    appendEmptyCuts(harness, 9 - (int) harness.chains.getHeight(0));
    harness.pipeline.executeAll();

    assertThat(executedHeights).isEqualTo(listHeights(5, 9));
    assertThat(harness.views.getExecutedHeight(0)).isEqualTo(9);
  }

  @Test
  void restoreDiscardsTheCutsThatWaitForTheDisk() {
    harness.executor.setPauseCondition(() -> true);
    appendEmptyCuts(harness, 7);
    harness.pipeline.executeAll();
    assertThat(executedHeights).isEmpty();

    harness.executor.restore(createPoint(4));
    harness.executor.setPauseCondition(() -> false);
    harness.pipeline.executeAll();

    assertThat(executedHeights).isEqualTo(listHeights(5, 7));
  }

  @Test
  void installationWaitsForAllHeldCutsAndForNoLaterOne() {
    int heldCount = CutDispatcher.MAX_IN_FLIGHT_COUNT + 1;
    appendEmptyCuts(harness, heldCount);
    List<Long> heightsAtReply = new ArrayList<>();

    harness.dispatcher.executeHeldCuts(
        createPoint(3 * heldCount), () -> heightsAtReply.add(harness.views.getExecutedHeight(0)));
    appendEmptyCuts(harness, heldCount);
    harness.pipeline.executeAll();

    assertThat(heightsAtReply).containsExactly((long) heldCount);
  }

  @Test
  void installationWithoutHeldCutsWaitsForNothing() {
    AtomicBoolean isExecuted = new AtomicBoolean();

    harness.dispatcher.executeHeldCuts(createPoint(4), () -> isExecuted.set(true));

    assertThat(isExecuted).isTrue();
  }

  /** Returns the point of a peer that has executed {@code cutCount} empty cuts. */
  private ExecutionPoint createPoint(int cutCount) {
    ChainHarness peer = new ChainHarness(genesis, 0, new SimulatedDisk());
    appendEmptyCuts(peer, cutCount);
    peer.pipeline.executeAll();
    return peer.executor.getExecutionPoint();
  }

  private long countUndeliveredCuts() {
    return harness.links.measureQueueDepths().getOrDefault("committed_cuts", 0L);
  }

  private static void appendEmptyCuts(ChainHarness replica, int count) {
    for (int index = 0; index < count; index++) {
      appendCut(replica, Payload.EMPTY);
    }
  }

  private static void appendCut(ChainHarness replica, Payload payload) {
    replica.appendBatch(replica.createBatch(0, ChainHeights.EMPTY, 0, payload));
  }

  private static List<Long> listHeights(long firstHeight, long lastHeight) {
    return LongStream.rangeClosed(firstHeight, lastHeight).boxed().toList();
  }

  private static Payload createLargePayload() {
    List<Transfer> transfers =
        LongStream.rangeClosed(1, 200)
            .mapToObj(id -> new Transfer(new UUID(0, id), 1, 2, 1, "EUR", new byte[0]))
            .toList();
    Request request =
        Request.create(0, 1, 0, 1, transfers, _ -> Signature.fromBytes(new byte[Signature.SIZE]));
    return Payload.EMPTY.withRequests(
        Collections.nCopies(100, new MarkedRequest(request, new BitSet())));
  }
}
