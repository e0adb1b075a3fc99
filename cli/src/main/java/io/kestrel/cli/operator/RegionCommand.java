package io.kestrel.cli.operator;

import io.kestrel.client.admin.MembershipViews;
import io.kestrel.command.Table;
import io.kestrel.consensus.AgreementEngines;
import io.kestrel.protocol.api.ClusterMembership;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.OperationType;
import io.kestrel.protocol.command.RegionOperation;
import io.kestrel.protocol.membership.Member;
import io.kestrel.server.config.MemberFile;
import io.kestrel.support.InputException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code kestrel region}. */
@Command(
    name = "region",
    description = "List, add and retire regions, and choose the acceptors.",
    subcommands = {
      RegionCommand.Add.class,
      RegionCommand.Cancel.class,
      RegionCommand.Retire.class,
      RegionCommand.SetAcceptors.class
    })
public final class RegionCommand {
  private record RegionRow(
      int clusterId,
      String name,
      String state,
      boolean acceptor,
      long epoch,
      int memberCount,
      @Nullable Integer successorClusterId) {}

  @Command(
      name = "list",
      description = "List all regions.",
      footer = "%nExample:%n  kestrel region list --profile operator.toml")
  void listRegions(@Mixin OperatorOptions options) throws IOException {
    List<RegionRow> rows;
    try (OperatorSession session = options.openSession()) {
      rows =
          session.readMembership(options.output).value().getClustersList().stream()
              .map(RegionCommand::createRow)
              .toList();
    }
    Table table =
        new Table("CLUSTER ID", "REGION", "STATE", "EPOCH", "MEMBERS", "ACCEPTOR", "SUCCESSOR ID");
    for (RegionRow row : rows) {
      Object successor = row.successorClusterId() == null ? "" : row.successorClusterId();
      table.addRow(
          row.clusterId(),
          row.name(),
          row.state(),
          row.epoch(),
          row.memberCount(),
          row.acceptor() ? "yes" : "no",
          successor);
    }
    options.output.print(rows, table.toString());
  }

  private static RegionRow createRow(ClusterMembership cluster) {
    return new RegionRow(
        cluster.getClusterId(),
        cluster.getName(),
        cluster.getState().name().replace("STATE_", "").toLowerCase(Locale.ROOT),
        !cluster.getNonAcceptor()
            && (cluster.getState() == ClusterMembership.State.STATE_ACTIVE
                || cluster.getState() == ClusterMembership.State.STATE_PENDING),
        cluster.getEpoch(),
        cluster.getMembersCount(),
        cluster.getState() == ClusterMembership.State.STATE_RETIRED
            ? cluster.getSuccessorClusterId()
            : null);
  }

  @Command(
      name = "add",
      description = {
        "Add a region. It becomes active once all its replicas hold the whole ledger.",
        "Create them with 'kestrel init --first-voter --cluster-id', one above the highest ID."
      },
      footer = {
        "%nExample:",
        "  kestrel region add nairobi nairobi-*/member.toml --operator KEY --threshold 1 \\",
        "    --profile operator.toml"
      })
  static final class Add extends GovernanceCommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "The new region.")
    private String name;

    @Parameters(
        index = "1..*",
        arity = "1..*",
        paramLabel = "MEMBER_FILE",
        description = "Each replica's member.toml.")
    private List<Path> memberFiles;

    @Mixin private OperatorSetOptions operators;

    @Option(
        names = "--engine",
        paramLabel = "NAME",
        description = "The region's agreement protocol. Default: ${DEFAULT-VALUE}.")
    private String engineName = AgreementEngines.DEFAULT_NAME;

    @Option(
        names = "--non-acceptor",
        description =
            "The region serves its banks, but neither coordinates nor counts in a majority.")
    private boolean isNonAcceptor;

    /** Is set by {@link #createOperation}, since a member file may be a pipe. */
    private @Nullable Integer addedClusterId;

    @Override
    @Nullable Integer findAddedClusterId() {
      return addedClusterId;
    }

    @Override
    Operation createOperation(OperatorSession session) {
      if (!AgreementEngines.NAMES.contains(engineName)) {
        throw new InputException(
            "--engine=" + engineName + ", expected one of " + AgreementEngines.NAMES);
      }
      List<MemberFile> files =
          memberFiles.stream().map(file -> OperatorSession.readMemberFile(file, name)).toList();
      List<Member> members = files.stream().map(file -> file.toFirstVoter().member()).toList();
      List<Integer> clusterIds =
          files.stream().flatMap(file -> Stream.ofNullable(file.clusterId())).distinct().toList();
      if (clusterIds.size() > 1) {
        throw new InputException(
            "the member files have cluster_id=" + clusterIds + ", expected the same in all");
      }
      if (clusterIds.isEmpty()) {
        throw new InputException(
            "the member files have no cluster_id, so the region could get another ID than its"
                + " replicas have; copy the line cluster_id from each replica.toml to the top of"
                + " its member.toml");
      }
      addedClusterId = clusterIds.getFirst();
      boolean signsId =
          session.getAdministrator().getMembership().getRulesVersion()
              >= OperationType.ADD_REGION_WITH_ID.getFirstRulesVersion();
      return new RegionOperation.AddRegion(
          name,
          engineName,
          operators.createOperatorSet(),
          members,
          signsId || isNonAcceptor ? addedClusterId : null,
          !isNonAcceptor);
    }
  }

  @Command(
      name = "cancel",
      description = "Drop an added region that is not yet active.",
      footer = "%nExample:%n  kestrel region cancel nairobi --profile operator.toml")
  static final class Cancel extends GovernanceCommand {
    @Parameters(paramLabel = "NAME", description = "The pending region.")
    private String name;

    @Override
    Operation createOperation(OperatorSession session) {
      return MembershipViews.findCluster(session.getAdministrator().getMembership(), name)
          .map(cluster -> new RegionOperation.CancelRegion(cluster.getClusterId()))
          .orElseThrow(() -> OperatorSession.createUnknownRegionError(name));
    }
  }

  @Command(
      name = "retire",
      description = {
        "Remove a region permanently, and move its banks to a successor.",
        "It needs no help from that region; connect through another one with --region."
      },
      footer =
          "%nExample:%n  kestrel region retire lagos --successor frankfurt --profile operator.toml")
  static final class Retire extends GovernanceCommand {
    @Parameters(paramLabel = "NAME", description = "The region to retire.")
    private String name;

    @Option(
        names = "--successor",
        required = true,
        paramLabel = "NAME",
        description = "The new home of its banks.")
    private String successorName;

    @Option(
        names = "--acceptors",
        split = ",",
        paramLabel = "NAME",
        description = "All acceptors after the retirement. Default: the remaining ones.")
    private List<String> acceptorNames = new ArrayList<>();

    @Mixin private IncompleteHistoryOption incompleteHistory;

    @Override
    List<Operation> createFurtherOperations(OperatorSession session) {
      return acceptorNames.isEmpty() ? List.of() : List.of(selectAcceptors(session, acceptorNames));
    }

    @Override
    boolean allowsIncompleteHistory() {
      return incompleteHistory.isAllowed;
    }

    @Override
    Operation createOperation(OperatorSession session) {
      if (name.equals(successorName)) {
        throw new InputException(
            "--successor=" + name + " is the region to retire, expected another one");
      }
      return new RegionOperation.RetireRegion(
          session.getClusterId(name), session.getClusterId(successorName));
    }
  }

  @Command(
      name = "set-acceptors",
      description = {
        "Choose the regions that decide the order and count in a majority.",
        "It returns once a majority of them stores the whole ledger."
      },
      footer =
          "%nExample:%n  kestrel region set-acceptors frankfurt lagos singapore --profile"
              + " operator.toml")
  static final class SetAcceptors extends GovernanceCommand {
    @Parameters(
        arity = "1..*",
        split = ",",
        paramLabel = "NAME",
        description = "Each region that is to be an acceptor.")
    private List<String> names;

    @Override
    Operation createOperation(OperatorSession session) {
      return selectAcceptors(session, names);
    }
  }

  private static Operation selectAcceptors(OperatorSession session, List<String> names) {
    if (names.stream().distinct().count() < names.size()) {
      throw new InputException("acceptors=" + names + ", expected each region once");
    }
    return new RegionOperation.SetAcceptors(
        session.getAdministrator().getMembership().getNetworkEpoch(),
        names.stream().map(session::getClusterId).sorted().toList());
  }
}
