package io.kestrel.cli.operator;

import io.kestrel.command.Table;
import io.kestrel.protocol.api.ClusterMembership;
import io.kestrel.protocol.api.Membership;
import io.kestrel.protocol.api.Operators;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SetOperators;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code kestrel operator}. */
@Command(
    name = "operator",
    description = "List and rotate operators' keys.",
    subcommands = OperatorCommand.Rotate.class)
public final class OperatorCommand {
  private record OperatorsRow(@Nullable String region, int threshold, List<String> keys) {}

  @Command(
      name = "list",
      description = "List the operators of the network and of each active or pending region.",
      footer = "%nExample:%n  kestrel operator list --profile operator.toml")
  void listOperators(@Mixin OperatorOptions options) throws IOException {
    List<OperatorsRow> rows = new ArrayList<>();
    try (OperatorSession session = options.openSession()) {
      Membership membership = session.readMembership(options.output).value();
      rows.add(createRow(null, membership.getNetworkOperators()));
      for (ClusterMembership cluster : membership.getClustersList()) {
        if (cluster.getState() == ClusterMembership.State.STATE_ACTIVE
            || cluster.getState() == ClusterMembership.State.STATE_PENDING) {
          rows.add(createRow(cluster.getName(), cluster.getOperators()));
        }
      }
    }
    Table table = new Table("SCOPE", "THRESHOLD", "KEY");
    for (OperatorsRow row : rows) {
      String scope = row.region() == null ? "network" : "region " + row.region();
      row.keys().forEach(key -> table.addRow(scope, row.threshold(), key));
    }
    options.output.print(rows, table.toString());
  }

  private static OperatorsRow createRow(@Nullable String region, Operators operators) {
    return new OperatorsRow(
        region,
        operators.getThreshold(),
        operators.getPublicKeysList().stream()
            .map(key -> HexFormat.of().formatHex(key.toByteArray()))
            .toList());
  }

  @Command(
      name = "rotate",
      description = {
        "Replace all operators of the network, or of one region.",
        "Each new key signs too, with --sign-with or 'kestrel proposal sign'."
      },
      footer = {
        "%nExample:",
        "  kestrel operator rotate --operator KEY1 --operator KEY2 --operator KEY3 --threshold 2"
            + " \\",
        "    --propose rotation.toml --profile operator.toml"
      })
  static final class Rotate extends GovernanceCommand {
    @Mixin private OperatorSetOptions operators;

    @Option(
        names = "--of-region",
        paramLabel = "NAME",
        description = "Replace this region's operators instead of the network's.")
    private @Nullable String targetRegion;

    @Option(
        names = "--approved-by-network",
        description = "The network's operators sign, not the region's, whose keys may be lost.")
    private boolean approvedByNetwork;

    @Override
    Scope getScope(OperatorSession session) {
      return approvedByNetwork ? Scope.NETWORK : getTarget(session);
    }

    @Override
    Operation createOperation(OperatorSession session) {
      return new SetOperators(getTarget(session), operators.createOperatorSet());
    }

    private Scope getTarget(OperatorSession session) {
      return session.getScope(targetRegion);
    }
  }
}
