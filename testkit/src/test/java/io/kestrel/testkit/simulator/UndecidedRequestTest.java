package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kestrel.client.TransferReceipt;
import io.kestrel.core.verification.CheckCost;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.Returns;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.Transfer;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A voter that cannot check a request abstains. Only a leader's own gap makes it hand over. */
class UndecidedRequestTest extends MembershipScenario {
  private static final int PAYER = 0;
  private static final int PAYEE = 1;

  private long idCount;

  @Test
  void forgedRequestOfOldIdsCausesNoHandover() {
    startNetworkWithHistory(4);
    List<Transfer> recorded =
        simulation.getOrderChecker().getEntries().stream()
            .filter(entry -> entry instanceof TransferEntry transfer && transfer.bankId() == PAYER)
            .map(entry -> ((TransferEntry) entry).transfer())
            .filter(Transfer::isPlain)
            .limit(200)
            .toList();
    FrameClient client = connect(getLeader(FRANKFURT), PAYER);
    ClientFrame.Builder call = createSubmit(client, PAYER, recorded);
    byte[] request = call.getSubmit().getRequest().toByteArray();
    request[request.length - 40] ^= 1;
    call.getSubmitBuilder().setRequest(ByteString.copyFrom(request));

    assertThat(client.getErrorCode(call)).isEqualTo(ErrorCode.INVALID_SIGNATURE);
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(getEventCount("view_changed")).isZero();
  }

  @Test
  void voterThatLacksTheOriginalVotesByAttestations() {
    startNetwork(4);
    List<SimulatedReplica> followers = listFollowers(FRANKFURT);
    TransferReceipt original = savePaymentInGap(followers.getFirst());
    followers.getLast().kill();
    FrameClient client = connect(getLeader(FRANKFURT), PAYEE);
    long viewChangeCount = getEventCount("view_changed");
    long startNanos = simulation.getEvents().getNowNanos();

    long callId = client.submit(PAYEE, List.of(createReturn(original)));

    assertThat(client.awaitReceipts(callId, 1).values())
        .map(entry -> ((TransferEntry) entry).result())
        .containsExactly(ResultCode.OK);
    assertThat(Duration.ofNanos(simulation.getEvents().getNowNanos() - startNanos))
        .isLessThan(Duration.ofMillis(400));
    assertThat(getEventCount("view_changed")).isEqualTo(viewChangeCount);
  }

  @Test
  void voterThatLacksTheOriginalRefusesTemporarily() {
    startNetwork(4);
    SimulatedReplica follower = listFollowers(FRANKFURT).getFirst();
    TransferReceipt original = savePaymentInGap(follower);
    FrameClient client = connect(follower, PAYEE);
    Transfer misstated =
        createReturn(original).withAction(new Action.Return(original.getPosition(), 11, 0, 0));

    assertThat(client.getErrorCode(createSubmit(client, PAYEE, List.of(misstated))))
        .isEqualTo(ErrorCode.CATCHING_UP);
  }

  @Test
  void refusesARequestWithTooManyReturns() {
    startNetwork(4);
    List<Transfer> returns =
        Stream.generate(this::savePayment)
            .limit(CheckCost.MAX_RETURN_COUNT + 1)
            .map(this::createReturn)
            .toList();
    FrameClient client = connect(getLeader(FRANKFURT), PAYEE);

    assertThat(client.getErrorCode(createSubmit(client, PAYEE, returns)))
        .isEqualTo(ErrorCode.MALFORMED);
    long callId = client.submit(PAYEE, returns.subList(1, returns.size()));
    assertThat(client.awaitReceipts(callId, returns.size() - 1)).hasSize(returns.size() - 1);
  }

  /** Leaves {@code voter} with every ID, but without the payment's entry. */
  private TransferReceipt savePaymentInGap(SimulatedReplica voter) {
    voter.kill();
    TransferReceipt receipt = savePayment();
    simulation.runFor(LONG_OUTAGE);
    simulation.getBanks().stopTraffic();
    interceptor.setRule(SyncInterceptor.dropOldEntries(SyncInterceptor.Transmission::deliver));
    voter.start();
    waitUntilVoting(voter);
    runUntil(
        "it knows every ID",
        () -> voter.getReplica().getStateSync().getIndexCoverage().isOwnClusterComplete());
    simulation.runFor(TIME_TO_VOTE);
    assertThat(getSyncStatus(voter).missingEntryCount()).isPositive();
    return receipt;
  }

  private TransferReceipt savePayment() {
    Transfer payment = new Transfer(new UUID(7, ++idCount), PAYER, PAYEE, 10, "EUR", new byte[0]);
    return submitUntilSaved(PAYER, payment);
  }

  private Transfer createReturn(TransferReceipt original) {
    return Returns.createReturn(
        new UUID(7, ++idCount), 1, new byte[0], original.getPosition(), original.getEntry(), null);
  }

  private FrameClient connect(SimulatedReplica replica, int bankId) {
    return new FrameClient(simulation, replica).authenticateBank(bankId);
  }

  private static ClientFrame.Builder createSubmit(
      FrameClient client, int bankId, List<Transfer> transfers) {
    return client.createSubmit(bankId, client.getChainTimeMillis() + 5_000, transfers);
  }
}
