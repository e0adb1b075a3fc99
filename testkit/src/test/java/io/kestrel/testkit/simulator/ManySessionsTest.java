package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Outcome;
import io.kestrel.protocol.api.ServerFrame;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas with enough sessions to push their state at the longest interval, and idle sessions. */
final class ManySessionsTest extends ApiScenario {
  private static final int SESSION_COUNT = 2_600;

  @Test
  void pushesOneStatePerAnnouncedIntervalToTenThousandSessions() {
    List<FrameClient> sessions = openSessions(simulation.getVoters(HOME).get(2), 10_000);
    simulation.runFor(Duration.ofMillis(3_400));
    List<Integer> initialCounts = sessions.stream().map(ManySessionsTest::countStates).toList();

    simulation.runFor(Duration.ofSeconds(10));

    for (int index = 0; index < sessions.size(); index++) {
      List<ServerFrame> states = sessions.get(index).listFrames(ServerFrame::hasState);
      assertThat(states.size() - initialCounts.get(index)).isBetween(3, 5);
      assertThat(states.getLast().getState().getPushIntervalMillis()).isEqualTo(2_500);
    }
  }

  @Test
  void pushesFirstStateBeforeTheTransportIsWritable() {
    SimulatedReplica voter = simulation.getVoters(HOME).getFirst();

    assertThat(countStates(new FrameClient(simulation, voter, /* writable= */ false))).isEqualTo(1);
  }

  @Test
  void pushesWriteRefusalWithoutWaitingForTheInterval() {
    List<SimulatedReplica> voters = simulation.getVoters(REMOTE);
    FrameClient reference = new FrameClient(simulation, voters.get(0));
    List<FrameClient> sessions = openSessions(voters.get(1), SESSION_COUNT);

    voters.subList(2, 4).forEach(SimulatedReplica::kill);
    simulation.runUntil("a refusal", () -> hasRefusal(reference), FrameClient.TIMEOUT);
    simulation.runFor(Duration.ofMillis(750));

    assertThat(sessions).allMatch(ManySessionsTest::hasRefusal);
  }

  @Test
  void sdkSendsAtOnceThroughoutTheIntervalAndRefusesWithinFiveSecondsOfAHang() {
    List<SimulatedReplica> voters = simulation.getVoters(REMOTE);
    voters.forEach(voter -> openSessions(voter, SESSION_COUNT));
    simulation.getBanks().awaitReceipts(List.of(REMOTE), FrameClient.TIMEOUT);
    for (int count = 0; count < 10; count++) {
      simulation.runFor(Duration.ofMillis(700));
      assertThat(submitTransfer(Duration.ofMillis(400))).isInstanceOf(Outcome.Saved.class);
    }

    voters.forEach(voter -> voter.setPaused(true));
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(submitTransfer(Duration.ofMillis(20))).isInstanceOf(Outcome.Refused.class);
  }

  @Test
  void idleSdkAuthenticatesAtARestartedVoterAndKeepsItsSession() {
    simulation.getBanks().awaitReceipts(List.of(REMOTE), FrameClient.TIMEOUT);
    SimulatedReplica voter = simulation.getVoters(REMOTE).get(1);
    voter.kill();
    voter.start();

    simulation.runFor(Duration.ofSeconds(65));

    assertThat(simulation.getLog().getCount("session_closed")).isZero();
  }

  @Test
  void sendsConfigurationProofWithAStateOnlyToSessionsInUse() {
    openSessions(simulation.getReplicas(HOME).get(1), SESSION_COUNT);
    FrameClient idle = connect(HOME, 1).authenticateBank(1);
    FrameClient subscriber = connect(HOME, 1).authenticateBank(1);
    var _ = subscriber.startCall(Calls.subscribeToFeed(1));

    var _ = simulation.getOperator().removeMember(simulation.getReplicas(HOME).getLast(), false);
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(subscriber.listFrames(ServerFrame::hasConfigurationProofs)).hasSize(1);
    assertThat(idle.listFrames(ServerFrame::hasConfigurationProofs)).isEmpty();
    assertThat(idle.verifyCheckpoint(idle.makeCall(Calls.getCheckpoint()).getEntries()).epoch())
        .isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void sdkKeepsItsLatencyWhenAVoterLeaves(int leavingIndex) {
    List<SimulatedReplica> voters = simulation.getVoters(HOME);
    voters.forEach(voter -> openSessions(voter, SESSION_COUNT));
    simulation.getBanks().awaitReceipts(List.of(HOME), FrameClient.TIMEOUT);
    simulation.runFor(Duration.ofSeconds(1));

    var _ = simulation.getOperator().removeMember(voters.get(leavingIndex), false);
    Deque<CompletableFuture<Outcome>> outcomes = new ArrayDeque<>();
    for (int step = 0; step < 150; step++) {
      outcomes.add(simulation.getBanks().submitNew(step % 2));
      simulation.runFor(Duration.ofMillis(20));
      if (outcomes.size() == 19) {
        assertThat(outcomes.remove().getNow(null))
            .as("the outcome after 380 ms, at step=%d", step)
            .isInstanceOf(Outcome.Saved.class);
      }
    }

    assertThat(simulation.getVoters(HOME)).hasSize(4);
  }

  private Outcome submitTransfer(Duration timeout) {
    CompletableFuture<Outcome> outcome = simulation.getBanks().submitNew(REMOTE_BANK);
    return simulation.await("an outcome", outcome, timeout);
  }

  private List<FrameClient> openSessions(SimulatedReplica replica, int count) {
    return Stream.generate(() -> new FrameClient(simulation, replica)).limit(count).toList();
  }

  private static int countStates(FrameClient session) {
    return session.listFrames(ServerFrame::hasState).size();
  }

  private static boolean hasRefusal(FrameClient session) {
    return !session.listFrames(frame -> frame.getState().hasWriteRefusal()).isEmpty();
  }
}
