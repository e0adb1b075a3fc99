package io.kestrel.cli.dashboard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Named.named;

import com.google.protobuf.ByteString;
import io.kestrel.cli.operator.RegionStatus;
import io.kestrel.client.ReplicaReport;
import io.kestrel.protocol.api.ClusterMembership;
import io.kestrel.protocol.api.OperatorStatus;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Member;
import io.kestrel.support.Json;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** One voter's status can neither fail nor inflate {@code kestrel status} and the dashboard. */
class VoterDetailsTest {
  private static final String FIELDS =
      """
      {"software_version": VALUE, "rules_version": VALUE, "supported_rules_version": VALUE,
       "ledger_size": VALUE, "unordered_millis": VALUE, "cluster_id": VALUE,
       "coordinator_cluster_id": VALUE, "ordering": {"voting": true, "leading": VALUE, "epoch": VALUE},
       "sync": {"history_complete": VALUE, "missing_entry_count": VALUE},
       "health": {"voters": [VALUE, {"name": VALUE}, {"name": "lagos-2", "diagnosis": VALUE}],
                  "mismatched_peers": [VALUE],
                  "diagnosis": {"cause": "SLOW_DISK", "voting": VALUE, "sync_micros": VALUE}},
       "commit_latency": {"count": VALUE, "buckets": [VALUE, {"upper_bound_millis": VALUE}]}}
      """;

  static Stream<Named<String>> listValues() {
    return Stream.of(
        named("499 nested arrays", "[".repeat(499) + "]".repeat(499)),
        named("499 nested objects", "{\"a\":".repeat(499) + "0" + "}".repeat(499)),
        named("long array", "[" + "{},".repeat(400_000) + "{}]"),
        named("long string", "\"" + "x".repeat(40_000) + "\""),
        named("control characters", "\"\\u001b[2J\\n\\u202e\\u2028\\ud800\""),
        named("large exponent", "1e999999999"),
        named("large integer", "9".repeat(900)),
        named("empty object", "{}"),
        named("null", "null"),
        named("no value", ""));
  }

  @ParameterizedTest
  @MethodSource("listValues")
  void toleratesAnyDetails(String value) {
    assertRegionIsShown(OperatorStatus.newBuilder().setDetailsJson(value));
    assertRegionIsShown(OperatorStatus.newBuilder().setDetailsJson(FIELDS.replace("VALUE", value)));
  }

  @Test
  void boundsTheRefusalAndTheRoot() {
    OperatorStatus.Builder status =
        OperatorStatus.newBuilder().setLedgerRoot(ByteString.copyFrom(new byte[2 << 20]));
    status.getStateBuilder().getWriteRefusalBuilder().setMessage("x".repeat(2 << 20));

    assertRegionIsShown(status);
  }

  @Test
  void namesAPeerWithAnotherProtocol() {
    OperatorStatus status =
        OperatorStatus.newBuilder()
            .setDetailsJson("{\"health\":{\"mismatched_peers\":[\"lagos-3\",\"sydney-1\"]}}")
            .build();

    RegionStatus region =
        RegionStatus.summarize("lagos", List.of(new ReplicaReport(createMember(1), status, "")));

    assertThat(RegionStatus.formatAll(List.of(region)))
        .contains("protocol mismatch with lagos-3 and 1 more");
  }

  private static void assertRegionIsShown(OperatorStatus.Builder falseStatus) {
    OperatorStatus correct = OperatorStatus.newBuilder().setDetailsJson("{}").build();
    RegionStatus status =
        RegionStatus.summarize(
            "lagos",
            Stream.of(1, 2, 3, 4)
                .map(
                    number ->
                        new ReplicaReport(
                            createMember(number), number == 1 ? falseStatus.build() : correct, ""))
                .toList());

    String json = Json.format(List.of(status));
    assertThat(json.length()).isLessThan(1_100_000);
    assertThat(json).contains("\"accepts_writes\":true", "lagos-4");
    String text = RegionStatus.formatAll(List.of(status));
    assertThat(text.length()).isLessThan(5_000);
    assertThat(text).contains("lagos-4", "accepted").hasLineCount(8).matches("[ -~\\n]*");
    String card =
        Json.format(
            RegionView.createActive(ClusterMembership.getDefaultInstance(), status, Map.of()));
    assertThat(card.length()).isLessThan(5_000);
    assertThat(card).contains("\"state\":\"available\"", "lagos-4");
  }

  private static Member createMember(int number) {
    return new Member(
        "lagos-" + number,
        PublicKey.parseHex(("0" + number).repeat(32)),
        "localhost:100" + number,
        "localhost:200" + number);
  }
}
