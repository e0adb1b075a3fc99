package io.kestrel.testkit.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.pool.RequestBundle;
import io.kestrel.core.stage.RefusalCode;
import io.kestrel.core.stage.StageId;
import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.transfer.Group;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.RequestHeader;
import io.kestrel.protocol.transfer.Transfer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Duplicate marks, quotas and the selection of a batch. */
class RequestPoolTest extends PoolScenario {
  /** When a batch with the same ID executes, relative to the look-up of a request. */
  enum Race {
    BEFORE_SUBMISSION,
    BEFORE_LOOKUP,
    BEFORE_RESULT,
    AFTER_RESULT
  }

  @ParameterizedTest
  @EnumSource
  void marksAnIdAsDuplicateWheneverItsBatchExecutes(Race race) {
    Transfer recorded = createTransfer();
    Request request = signRequest(BANK, List.of(createTransfer(), recorded));
    List<Runnable> steps =
        new ArrayList<>(List.of(() -> submit(request), this::runLookups, workers::deliverResults));
    steps.add(
        race.ordinal(),
        () -> {
          certifyRequest(signRequest(BANK, List.of(recorded)));
          // Later batches let the pool forget the ID, if it wrongly may.
          certify(Payload.EMPTY);
          harness.pipeline.executeAll();
        });

    steps.forEach(Runnable::run);

    assertThat(selectRequests())
        .containsExactly(new MarkedRequest(request, BitSet.valueOf(new long[] {0b10})));
    assertThat(submit(request).positions).containsExactly(harness.ledger.getSize() - 1);
  }

  /** Interleaves a batch's certification, execution and result with the steps of a check. */
  @ParameterizedTest
  @CsvSource({
    "0,0,1", "0,0,2", "0,0,3", "0,1,1", "0,1,2", "0,1,3", "0,2,2", "0,2,3", "0,3,3", "1,1,2",
    "1,1,3", "1,2,2", "1,2,3", "1,3,3", "2,2,3", "2,3,3"
  })
  void marksAnIdAsDuplicateHoweverExecutionLags(
      int certificationIndex, int executionIndex, int resultIndex) {
    Deque<Runnable> executionInbox = new ArrayDeque<>();
    Deque<Runnable> orderingInbox = new ArrayDeque<>();
    harness.links.start(
        stage -> (stage == StageId.EXECUTION ? executionInbox : orderingInbox)::add);
    Transfer recorded = createTransfer();
    Request request = signRequest(BANK, List.of(createTransfer(), recorded));
    List<Runnable> steps =
        new ArrayList<>(List.of(() -> submit(request), this::runLookups, workers::deliverResults));
    steps.add(resultIndex, () -> ManualWorkers.runAll(orderingInbox));
    steps.add(executionIndex, () -> ManualWorkers.runAll(executionInbox));
    steps.add(
        certificationIndex,
        () -> {
          certifyRequest(signRequest(BANK, List.of(recorded)));
          certify(Payload.EMPTY);
          harness.dispatcher.dispatchCuts();
        });

    steps.forEach(Runnable::run);

    assertThat(harness.views.getExecutedHeight(0)).isEqualTo(harness.chains.getHeight(0));
    assertThat(selectRequests())
        .as("the marks of the resent ID")
        .containsExactly(new MarkedRequest(request, BitSet.valueOf(new long[] {0b10})));
  }

  @ParameterizedTest
  @CsvSource({"0, true", "300, false"})
  void unexecutedBytesCountAgainstTheLeaderOnlyWithoutOwnLag(long lagMillis, boolean isViolation) {
    IntStream.range(0, 160).forEach(_ -> certifyRequest(createRequest(BANK, 512)));
    long delayNanos = TimeUnit.MILLISECONDS.toNanos(300);
    events.schedule(delayNanos, () -> {});
    while (events.runNext(delayNanos)) {
      // The excess must outlast its grace period.
    }
    certifyRequest(createRequest(BANK, 512));

    assertThat(pool.takeWindowViolation(TimeUnit.MILLISECONDS.toNanos(lagMillis)))
        .as("the violation")
        .isEqualTo(isViolation);
  }

  @Test
  void boundsTheUnorderedBytesOfManyBanksButAdmitsAnIdleBank() {
    int certifiedBytes = 0;
    for (int index = 0; certifiedBytes < 2 << 20; index++) {
      Request request = createRequest(1 + index % (BANK_COUNT - 1), 512);
      certifyRequest(request);
      certifiedBytes += request.getSizeBytes();
    }
    Request throttled = createRequest(OTHER_BANK, 1);
    Request admitted = createRequest(BANK, 1);
    submit(throttled);
    finishChecks();
    assertThat(pool.getOldestArrivalNanos()).isEqualTo(Long.MAX_VALUE);
    submit(admitted);
    finishChecks();

    assertThat(selectRequests()).map(MarkedRequest::request).containsExactly(admitted);

    harness.pipeline.executeAll();

    assertThat(selectRequests()).map(MarkedRequest::request).containsExactly(throttled, admitted);
  }

  @Test
  void backlogOfOneBankLeavesCapacityForOthersInEachBatch() {
    List<Request> backlog = Stream.generate(() -> createRequest(BANK, 100)).limit(20).toList();
    backlog.forEach(this::submit);
    Request last = createRequest(OTHER_BANK, 1);
    submit(last);
    finishChecks();

    attestSentBundles();
    assertThat(pool.selectRequests(0, 8 * backlog.getFirst().getSizeBytes()))
        .map(MarkedRequest::request)
        .contains(last);
  }

  @Test
  void proposesAnIdOnceAcrossUnexecutedBatchesAndItsOwnRecords() {
    Transfer certified = createTransfer();
    Transfer repeated = createTransfer();
    Request first = signRequest(BANK, List.of(certified, repeated, repeated));
    Request sameIdOfOtherBank = signRequest(OTHER_BANK, List.of(repeated));
    certifyRequest(signRequest(BANK, List.of(certified)));

    List.of(first, signRequest(BANK, List.of(repeated)), sameIdOfOtherBank).forEach(this::submit);
    finishChecks();

    assertThat(pool.isCertifiedUnexecuted(first.getTransferKey(0))).isTrue();
    assertThat(selectRequests())
        .containsExactly(
            new MarkedRequest(first, BitSet.valueOf(new long[] {0b101})),
            new MarkedRequest(sameIdOfOtherBank, new BitSet()));
  }

  @Test
  void checksNoExpiredRequestOfAPeer() {
    Batch next = harness.createBatch(0, ChainHeights.EMPTY, 0, Payload.EMPTY);
    harness.appendBatch(ChainHarness.replaceTimestamp(next, EXPIRY_MILLIS + 1));

    receiveFromPeer(createRequest(BANK, 1));

    assertThat(pool.measureQueueDepths()).containsEntry("pool_requests", 0L);
  }

  @Test
  void dropsLookupsFromBeforeASnapshot() {
    submit(createRequest(BANK, 1));
    runLookups();

    pool.onRestored();
    workers.deliverResults();

    assertThat(selectRequests()).isEmpty();
  }

  @Test
  void proposesNoForgedExpiredOrPartlyCheckedRequest() {
    Answer forged = submit(forgeRequest(BANK, 1));
    harness.setIndexComplete(false);
    receiveFromPeer(createRequest(BANK, 1));
    harness.setIndexComplete(true);
    Request valid = createRequest(BANK, 1);
    submit(valid);
    assertThat(selectRequests()).isEmpty();

    finishChecks();

    assertThat(forged.code).isEqualTo(RefusalCode.INVALID_SIGNATURE);
    assertThat(selectRequests()).extracting(MarkedRequest::request).containsExactly(valid);
    assertThat(pool.selectRequests(EXPIRY_MILLIS + 1, Integer.MAX_VALUE)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, RequestHeader.MAX_TRANSFER_COUNT})
  void floodingBanksLeaveCapacityForAnother(int transfersPerRequest) {
    for (int bankId = OTHER_BANK + 1; bankId < BANK_COUNT; bankId++) {
      assertThat(floodUntilRefused(bankId, transfersPerRequest))
          .isEqualTo(RefusalCode.QUOTA_EXCEEDED);
    }

    assertThat(submit(createRequest(BANK, transfersPerRequest)).code).isNull();
  }

  @ParameterizedTest
  @CsvSource({"1024, 0, 32", "1, 256, 8"})
  void groupsUseTheQuotaOfTheirLegsAndSignatures(int legCount, int signerCount, int expectedCount) {
    Signature signature = signing.sign(ChainHarness.KEYS.getBankKey(BANK), Domain.GROUP, peer);
    Group group =
        new Group(
            EXPIRY_MILLIS,
            Collections.nCopies(legCount, new Group.Leg(1, 2, 3, "EUR", new byte[0])),
            IntStream.range(0, signerCount)
                .mapToObj(bankId -> new Group.CoSignature(bankId, peer, signature))
                .toList());

    long acceptedCount =
        Stream.generate(
                () ->
                    signRequest(BANK, List.of(Transfer.createGroup(createTransfer().id(), group))))
            .takeWhile(request -> submit(request).code == null)
            .count();

    assertThat(acceptedCount).isEqualTo(expectedCount);
  }

  @Test
  void certifiedRequestsReturnTheirQuota() {
    floodUntilRefused(BANK, RequestHeader.MAX_TRANSFER_COUNT);
    finishChecks();

    certifyRequest(selectRequests().getFirst().request());

    assertThat(submit(createRequest(BANK, 1)).code).isNull();
    assertThat(drainCheckedRequests()).hasSize(32);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lyingPeerCannotUseUpABanksQuota(boolean isChecked) {
    for (int count = 0; count < 200; count++) {
      receiveFromPeer(forgeRequest(BANK, RequestHeader.MAX_TRANSFER_COUNT));
    }
    if (isChecked) {
      finishChecks();
    }

    assertThat(submit(createRequest(BANK, 1)).code).isNull();
  }

  @Test
  void bankCannotExceedItsQuotaThroughAPeer() {
    for (int count = 0; count < 40; count++) {
      receiveFromPeer(createRequest(BANK, RequestHeader.MAX_TRANSFER_COUNT));
      finishChecks();
    }

    assertThat(submit(createRequest(BANK, 1)).code).isEqualTo(RefusalCode.QUOTA_EXCEEDED);
    assertThat(drainCheckedRequests()).hasSize(32);
  }

  @Test
  void requestOfAPeerRetainsNoOtherPartOfItsBundle() {
    Request request = createRequest(BANK, 1);
    Request ofUnknownBank = createRequest(BANK_COUNT, 1_024);

    pool.onBundle(peer, new RequestBundle(List.of(ofUnknownBank, request), true).toBytes());
    finishChecks();

    Request pooled = selectRequests().getFirst().request();
    assertThat(pooled).isEqualTo(request);
    assertThat(pooled.getTransferKey(0)).isEqualTo(request.getTransferKey(0));
    assertThat(pooled.getBuffer().length).isEqualTo(request.getSizeBytes());
  }

  private RefusalCode floodUntilRefused(int bankId, int transfersPerRequest) {
    return Stream.generate(() -> submit(createRequest(bankId, transfersPerRequest)))
        .limit(10_000)
        .map(answer -> answer.code)
        .filter(Objects::nonNull)
        .findFirst()
        .orElseThrow();
  }
}
