package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.TransferReceipt;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.core.verification.CheckCost;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.FindSettlement;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.entry.Returns;
import io.kestrel.protocol.receipt.FrameBytes;
import io.kestrel.protocol.receipt.SettlementQuery;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One bank causes many reads, while the quorum needs two voters whose ID runs are remote. */
class ReadBudgetTest extends MembershipScenario {
  private static final int BANK_ID = 0;
  private static final int OTHER_BANK_ID = 1;
  private static final int OLD_PAYMENT_COUNT = 3_840;
  private static final int RESEND_STEP_COUNT = 20;
  private static final long BLOCK_READ_NANOS = 250_000;

  private long idCount;

  @Test
  void repeatedOldIdsReplaceNoLeader() {
    assertNewPaymentsAmongOldRetriesAreRecorded(Duration.ofSeconds(6));
  }

  @Test
  @ExpectedToFail(
      value = "A bank waits 1 ms per old ID while the quorum needs a voter with remote runs.",
      withExceptions = AssertionError.class)
  void newPaymentsAmongOldRetriesDoNotWaitWhileTheQuorumNeedsRemoteRuns() {
    assertNewPaymentsAmongOldRetriesAreRecorded(Duration.ofSeconds(2));
  }

  private void assertNewPaymentsAmongOldRetriesAreRecorded(Duration deadline) {
    startNetwork(4);
    List<Transfer> payments =
        Stream.generate(this::createPayment).limit(OLD_PAYMENT_COUNT).toList();
    List<SimulatedReplica> followers = listFollowers(FRANKFURT);
    followers.getFirst().kill();
    submitInRequests(payments);
    simulation.runFor(LONG_OUTAGE);
    interceptor.setRule(SyncInterceptor.dropOldEntries(ReadBudgetTest::delayBlocks));
    followers.getFirst().start();
    waitUntilVoting(followers.getFirst());
    followers.get(1).kill();
    SimulatedReplica joiner = replaceMember(followers.get(1));
    waitUntilVoting(joiner);
    simulation.runFor(TIME_TO_VOTE);
    simulation.getBanks().stopTraffic();
    SimulatedReplica leader = getLeader(FRANKFURT);
    simulation.getVoters(FRANKFURT).stream()
        .filter(voter -> !voter.equals(leader) && getSyncStatus(voter).missingEntryCount() == 0)
        .forEach(SimulatedReplica::kill);
    simulation.runFor(Duration.ofSeconds(3));
    long viewChangeCount = getEventCount("view_changed");
    long blockRequestCount = getEventCount("id_blocks_requested");
    long expectedSize = simulation.getNewestLedger().getSize();

    FrameClient client = new FrameClient(simulation, leader).authenticateBank(BANK_ID);
    Map<Long, List<Transfer>> transfersByCallId = new HashMap<>();
    for (int start = 0; start < payments.size(); start += 128) {
      List<Transfer> transfers = new ArrayList<>(payments.subList(start, start + 128));
      transfers.add(createPayment());
      transfersByCallId.put(client.submit(BANK_ID, transfers), transfers);
      expectedSize++;
    }
    runWithResends(client, BANK_ID, transfersByCallId, deadline);

    assertThat(getEventCount("id_blocks_requested")).isGreaterThan(blockRequestCount);
    assertThat(getEventCount("view_changed")).isEqualTo(viewChangeCount);
    assertThat(simulation.getNewestLedger().getSize()).isGreaterThanOrEqualTo(expectedSize);
  }

  @Test
  void newPaymentsAmongOldRetriesDoNotWaitWhileEveryVoterHasTheRuns() {
    startNetwork(4);
    List<Transfer> payments = Stream.generate(this::createPayment).limit(960).toList();
    submitInRequests(payments);
    simulation.runFor(LONG_OUTAGE);
    simulation.getBanks().stopTraffic();
    FrameClient client =
        new FrameClient(simulation, getLeader(FRANKFURT)).authenticateBank(BANK_ID);
    long expectedSize = simulation.getNewestLedger().getSize();

    for (int count = 0; count < 4; count++) {
      List<Transfer> transfers = new ArrayList<>(payments);
      transfers.add(createPayment());
      client.submit(BANK_ID, transfers);
      expectedSize++;
    }
    simulation.runFor(Duration.ofMillis(500));

    assertThat(simulation.getNewestLedger().getSize()).isGreaterThanOrEqualTo(expectedSize);
  }

  @Test
  void returnsBeyondTheBudgetWaitForLaterBatchesAndReplaceNoLeader() {
    startNetwork(4);
    simulation.getBanks().stopTraffic();
    TransferReceipt original = submitUntilSaved(BANK_ID, createPayment());
    List<Integer> returnCounts = new ArrayList<>();
    getLeader(FRANKFURT)
        .getReplica()
        .addChainListener(
            (_, _, payload) ->
                returnCounts.add(
                    payload.requests().stream()
                        .mapToInt(marked -> CheckCost.countReturns(marked.request()))
                        .sum()));

    FrameClient client =
        new FrameClient(simulation, listFollowers(FRANKFURT).getFirst())
            .authenticateBank(OTHER_BANK_ID);
    Map<Long, List<Transfer>> transfersByCallId = new HashMap<>();
    for (int count = 0; count < 64; count++) {
      List<Transfer> returns =
          Stream.generate(() -> createReturn(original)).limit(CheckCost.MAX_RETURN_COUNT).toList();
      transfersByCallId.put(client.submit(OTHER_BANK_ID, returns), returns);
    }
    runWithResends(client, OTHER_BANK_ID, transfersByCallId, Duration.ofSeconds(5));

    assertThat(returnCounts).allMatch(count -> count <= 64);
    assertThat(returnCounts.stream().mapToInt(count -> count).sum()).isEqualTo(1_024);
    assertThat(getEventCount("view_changed")).isZero();
  }

  /** No peer serves the blocks of the payer's keys, so the payee's search for one never ends. */
  @Test
  void settlementReadsWaitInTheQueueOfTheirCaller() {
    startNetwork(4);
    SimulatedReplica returning = listFollowers(FRANKFURT).getFirst();
    returning.kill();
    TransferReceipt searched = submitUntilSaved(BANK_ID, createPayment());
    TransferReceipt other = submitUntilSaved(BANK_ID, createPayment());
    simulation.runFor(LONG_OUTAGE);
    TransferKey searchedKey = TransferKey.create(BANK_ID, searched.getTransfer().id());
    interceptor.setRule(
        SyncInterceptor.dropOldEntries(
            transmission -> {
              if (!(transmission.getMessage() instanceof SyncRequest.GetRunBlocks request)
                  || !request.keys().contains(searchedKey)) {
                transmission.deliver();
              }
            }));
    returning.start();
    waitUntilVoting(returning);
    simulation.runFor(TIME_TO_VOTE);
    long blockRequestCount = getEventCount("id_blocks_requested");
    SettlementQuery query =
        new SettlementQuery.IncomingPayment(BANK_ID, searched.getTransfer().id(), OTHER_BANK_ID);
    new FrameClient(simulation, returning)
        .authenticateBank(OTHER_BANK_ID)
        .startCall(
            ClientFrame.newBuilder()
                .setFindSettlement(
                    FindSettlement.newBuilder()
                        .setQuery(FrameBytes.encode(query))
                        .setLedgerSize(other.getPosition())));
    simulation.runFor(Duration.ofMillis(100));
    assertThat(getEventCount("id_blocks_requested")).isGreaterThan(blockRequestCount);

    CompletableFuture<long[]> lookup =
        IndexChecker.resolveKeys(returning.getReplica(), other.getTransfer().listKeys(BANK_ID));

    assertThat(simulation.await("the payer's look-up", lookup, Duration.ofMillis(200)))
        .containsExactly(other.getPosition());
  }

  /** Sends each request again that admission refuses, as an SDK does. */
  private void runWithResends(
      FrameClient client,
      int bankId,
      Map<Long, List<Transfer>> transfersByCallId,
      Duration duration) {
    for (int step = 0; step < RESEND_STEP_COUNT; step++) {
      simulation.runFor(duration.dividedBy(RESEND_STEP_COUNT));
      for (ServerFrame frame :
          client.listFrames(frame -> frame.getFailure().getCode() == ErrorCode.OVERLOADED)) {
        List<Transfer> transfers = transfersByCallId.remove(frame.getCallId());
        if (transfers != null) {
          transfersByCallId.put(client.submit(bankId, transfers), transfers);
        }
      }
    }
  }

  private static void delayBlocks(SyncInterceptor.Transmission transmission) {
    transmission.deliverAfter(
        transmission.getMessage() instanceof SyncResponse.RunBlocks response
            ? response.blocks().size() * BLOCK_READ_NANOS
            : 0);
  }

  private void submitInRequests(List<Transfer> payments) {
    FrameClient client =
        new FrameClient(simulation, getLeader(FRANKFURT)).authenticateBank(BANK_ID);
    for (int start = 0; start < payments.size(); start += 480) {
      client.submit(BANK_ID, payments.subList(start, start + 480));
      simulation.runFor(Duration.ofSeconds(1));
    }
  }

  private Transfer createPayment() {
    Transfer payment =
        new Transfer(new UUID(7, ++idCount), BANK_ID, OTHER_BANK_ID, 1, "EUR", new byte[0]);
    simulation.getBanks().recordSigned(payment);
    return payment;
  }

  private Transfer createReturn(TransferReceipt original) {
    Transfer transfer =
        Returns.createReturn(
            new UUID(7, ++idCount),
            1,
            new byte[0],
            original.getPosition(),
            original.getEntry(),
            null);
    simulation.getBanks().recordSigned(transfer);
    return transfer;
  }
}
