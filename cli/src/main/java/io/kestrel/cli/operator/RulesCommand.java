package io.kestrel.cli.operator;

import io.kestrel.client.ReplicaReport;
import io.kestrel.client.admin.Administrator;
import io.kestrel.command.CommandFailure;
import io.kestrel.protocol.api.ClusterMembership;
import io.kestrel.protocol.api.Membership;
import io.kestrel.protocol.command.ActivateRules;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RulesReport;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.membership.Configuration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code kestrel rules}. */
@Command(
    name = "rules",
    description = "Start a new version of the ledger's rules after an upgrade.",
    subcommands = RulesCommand.Activate.class)
public final class RulesCommand {
  @Command(
      name = "activate",
      description = {
        "Execute all later entries under a new rules version. It cannot be undone.",
        "A quorum of each live region must have the version; a replica without it stops."
      },
      footer =
          "%nExample:%n  kestrel rules activate 6 --sign-with second.key --profile operator.toml")
  static final class Activate extends GovernanceCommand {
    @Parameters(paramLabel = "VERSION", description = "The rules version; see 'kestrel status'.")
    private int rulesVersion;

    @Override
    Operation createOperation(OperatorSession session) {
      return createActivation(session, rulesVersion, options);
    }

    /** Repeats the check with new reports, since voters may have been rolled back meanwhile. */
    static void checkProposal(
        OperatorSession session, CommandProposal proposal, OperatorOptions options) {
      Administrator administrator = session.getAdministrator();
      for (Operation operation : proposal.getCommand().operations()) {
        if (operation instanceof ActivateRules proposed) {
          Operation current = createActivation(session, proposed.rulesVersion(), options);
          administrator.checkNewCommand(
              administrator.createCommand(Scope.NETWORK, List.of(current)));
        }
      }
    }

    private static Operation createActivation(
        OperatorSession session, int rulesVersion, OperatorOptions options) {
      Membership membership = session.getAdministrator().getMembership();
      SigningContext signing = new SigningContext(Ed25519.INSTANCE, session.getNetworkId());
      List<RulesReport> reports = new ArrayList<>();
      try (RegionSessions sessions = new RegionSessions(options.readProfile(), options.timeout)) {
        Map<String, CompletableFuture<List<ReplicaReport>>> polls = new LinkedHashMap<>();
        for (ClusterMembership cluster : membership.getClustersList()) {
          if (cluster.getState() == ClusterMembership.State.STATE_ACTIVE) {
            polls.put(
                cluster.getName(),
                sessions.getOperator(cluster.getName()).getStatus().exceptionally(_ -> List.of()));
          }
        }
        polls.forEach(
            (region, poll) ->
                reports.addAll(
                    selectReports(
                        signing, region, options.timeout.await(poll), rulesVersion, options)));
      }
      if (reports.isEmpty()) {
        throw new CommandFailure(
            "no region has a quorum of voters with rulesVersion=%d; upgrade the replicas first"
                .formatted(rulesVersion));
      }
      return new ActivateRules(rulesVersion, reports);
    }

    /**
     * Returns none unless a quorum has the version. The voters then refuse the command if the
     * region is live.
     */
    private static List<RulesReport> selectReports(
        SigningContext signing,
        String region,
        List<ReplicaReport> voters,
        int rulesVersion,
        OperatorOptions options) {
      List<RulesReport> reports = new ArrayList<>();
      for (ReplicaReport voter : voters) {
        RulesReport report = voter.findRulesReport(signing);
        if (report != null && report.rulesVersion() >= rulesVersion) {
          reports.add(report);
        } else {
          options.output.printProgress(
              "%s of %s does not report rulesVersion=%d."
                  .formatted(voter.member().name(), region, rulesVersion));
        }
      }
      // A liar may sign the ID of another cluster, which would make the command fail.
      int quorumSize = voters.size() - Configuration.computeFaultTolerance(voters.size());
      return reports.stream()
          .collect(Collectors.groupingBy(RulesReport::clusterId))
          .values()
          .stream()
          .filter(group -> group.size() >= quorumSize)
          .findAny()
          .orElse(List.of());
    }
  }
}
