package io.kestrel.testkit.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.pool.RequestBundle;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.verification.BundleProof;
import io.kestrel.protocol.codec.ByteReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a follower sends to a leader that has a backlog, and proposes nothing for under 2 s. */
class BacklogTrafficTest extends PoolScenario {
  private static final int STEP_MILLIS = 2;

  private final List<Message> leaderMessages = new ArrayList<>();

  /** Submits a request in each step. The named verifiers attest every bundle at once. */
  private void runTraffic(int durationMillis) {
    leader = peer;
    leaderMessages.clear();
    for (int millis = 0; millis < durationMillis; millis += STEP_MILLIS) {
      submit(createRequest(BANK, 1));
      finishChecks();
      runFor(Duration.ofMillis(STEP_MILLIS));
      if (millis % 50 == 0) {
        pool.onTick();
      }
      List<Message> messages = List.copyOf(sentMessages);
      sentMessages.clear();
      for (Message message : messages) {
        if (message.receiver().equals(leader)) {
          leaderMessages.add(message);
        } else if (message.topic() == Topic.REQUESTS) {
          RequestBundle bundle = ByteReader.decode(message.bytes(), RequestBundle::decode);
          int voterIndex = getConfiguration().findVoterIndex(message.receiver());
          pool.onAttestation(message.receiver(), signAttestation(voterIndex, bundle).toBytes());
        }
      }
    }
  }

  private List<byte[]> listMessages(Topic topic) {
    return leaderMessages.stream()
        .filter(message -> message.topic() == topic)
        .map(Message::bytes)
        .toList();
  }

  @Test
  void remindersStayWithinTheirBudget() {
    runTraffic(1_800);

    int reminderBytes =
        listMessages(Topic.BUNDLE_PROOFS).stream()
            .filter(
                bytes ->
                    ByteReader.decode(bytes, BundleProof::decode).purpose()
                        == BundleProof.Purpose.REMINDER)
            .mapToInt(bytes -> bytes.length)
            .sum();
    assertThat(reminderBytes).isBetween(1, 4 * (128 << 10));
  }

  @Test
  void bundlesAndAttestationsBecomeFewer() {
    runTraffic(800);
    runTraffic(1_000);

    assertThat(listMessages(Topic.REQUESTS)).hasSizeBetween(45, 55);
    assertThat(listMessages(Topic.BUNDLE_ATTESTATIONS)).hasSizeBetween(45, 55);
  }
}
