package io.kestrel.cli.dashboard;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.operator.RegionStatus;
import io.kestrel.cli.operator.VoterDiagnosis;
import io.kestrel.support.Json;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each problem that {@code kestrel status} names is a warning in the dashboard's headline. */
class ReplicaWarningTest {
  private static final String HEALTHY_FIELDS = "'sync': {'history_complete': true}";

  @Test
  void healthyVoterHasNoWarning() {
    assertThat(createView(HEALTHY_FIELDS, "", List.of()).warnings()).isEmpty();
  }

  @Test
  void backlogOfTheBalanceIndexIsNoWarning() {
    String fields = HEALTHY_FIELDS + ", 'queue_depths': {'balance_index': 1000000}";
    assertThat(createView(fields, "", List.of()).warnings()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          archive problem | 'sync': {'archive': {'problem': 'cannot read'}}
          archive problem | 'sync': {'archive': {'problem': '', 'damaged_range_count': 1}}
          packet loss to another region | 'datagram_loss_ratios': {'a:1': 0.01, 'b:1': 0.45}
          disputed state | 'divergence': 'DISPUTED'
          protocol mismatch | 'health': {'mismatched_peers': ['lagos-3']}
          incomplete history or index | 'sync': {'history_complete': false}
          """)
  void reportedProblemIsAWarning(String expected, String fields) {
    assertThat(createView(fields, "", List.of()).warnings()).containsExactly(expected);
  }

  @Test
  void refusalOfOneVoterIsAWarning() {
    assertThat(createView(HEALTHY_FIELDS, "OVERLOADED", List.of()).warnings())
        .containsExactly("refuses writes");
  }

  @Test
  void evidenceIsAWarningThatNamesTheAccused() {
    ReplicaView view = createView(HEALTHY_FIELDS, "", List.of("lagos-2"));

    assertThat(view.warnings()).containsExactly("evidence of equivocation");
    assertThat(view.detail()).isEqualTo("holds evidence against lagos-2");
  }

  private static ReplicaView createView(String fields, String problem, List<String> equivocators) {
    return ReplicaView.fromVoter(
        new RegionStatus.VoterRow(
            "lagos-1",
            "follower",
            0L,
            0L,
            "",
            problem,
            new VoterDiagnosis("none", true, false, ""),
            equivocators,
            Json.parseLeniently("{" + fields.replace('\'', '"') + "}")),
        /* acceptsWrites= */ true);
  }
}
