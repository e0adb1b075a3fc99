package io.kestrel.protocol.command;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.genesis.Rules;
import java.util.List;

/**
 * Makes the entries after this one execute under {@code rulesVersion}. Its layout and its checks
 * are the same in every version, so a replica that lacks the new rules knows where to stop.
 *
 * @param reports from a quorum of the voters of each live cluster
 */
public record ActivateRules(int rulesVersion, List<RulesReport> reports) implements Operation {
  private static final int MAX_REPORT_COUNT = 2560;

  public ActivateRules {
    reports = List.copyOf(reports);
    Arguments.requireInRange("rulesVersion", rulesVersion, Rules.V2, Rules.MAX_VERSION);
    Arguments.requireInRange("reportCount", reports.size(), 1, MAX_REPORT_COUNT);
  }

  static ActivateRules decodeFields(ByteReader reader) {
    return new ActivateRules(
        reader.readShort(), reader.readList(MAX_REPORT_COUNT, RulesReport::decode));
  }

  /** Returns the clusters that have a report, in ascending order. */
  public List<Integer> listClusterIds() {
    return reports.stream().map(RulesReport::clusterId).distinct().sorted().toList();
  }

  @Override
  public OperationType getType() {
    return OperationType.ACTIVATE_RULES;
  }

  @Override
  public boolean isAllowedIn(Scope scope) {
    return scope.equals(Scope.NETWORK);
  }

  @Override
  public void encodeFields(ByteWriter writer) {
    writer.writeShort(rulesVersion).writeList(reports);
  }

  @Override
  public String toString() {
    return "ActivateRules[rulesVersion=%d, reportCount=%d, clusterIds=%s]"
        .formatted(rulesVersion, reports.size(), listClusterIds());
  }
}
