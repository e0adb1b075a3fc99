package io.kestrel.cli.operator;

import io.kestrel.client.ReplicaReport;
import io.kestrel.client.admin.MembershipViews;
import io.kestrel.command.CommandFailure;
import io.kestrel.command.Table;
import io.kestrel.protocol.api.ClusterMembership;
import io.kestrel.protocol.api.MemberStatus;
import io.kestrel.protocol.api.RequestedChange;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Member;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

/** {@code kestrel member list}. */
@Command(
    name = "list",
    description = "List a region's members and requested changes.",
    footer = "%nExample:%n  kestrel member list --region lagos --profile operator.toml")
final class MemberListCommand implements Callable<Integer> {
  /** {@code complete} is null for a retiring member, which reports to no operator. */
  private record MemberRow(
      String name,
      String role,
      @Nullable Boolean complete,
      boolean responsive,
      String peerAddress,
      String apiAddress,
      PublicKey identityKey) {
    String formatHistory() {
      if (complete == null) {
        return "unknown";
      }
      return complete ? "complete" : "incomplete";
    }
  }

  private record ChangeRow(
      long position, String added, String removed, String moved, String waitReason) {}

  private record Result(
      String region,
      long epoch,
      List<MemberRow> members,
      List<ChangeRow> requestedChanges,
      boolean stale) {}

  @Mixin private OperatorOptions options;

  @Override
  public Integer call() throws IOException {
    try (OperatorSession session = options.openSession()) {
      CompletableFuture<List<ReplicaReport>> reports = session.getOperator().getStatus();
      OperatorSession.Listing membership = session.readMembership(options.output);
      ClusterMembership cluster =
          MembershipViews.findCluster(membership.value(), session.getRegion())
              .orElseThrow(() -> OperatorSession.createUnknownRegionError(session.getRegion()));
      Set<String> backfillingNames =
          switch (cluster.getState()) {
            case STATE_ACTIVE ->
                RegionStatus.summarize(session.getRegion(), options.timeout.await(reports))
                    .listBackfillingNames();
            case STATE_PENDING -> Set.of();
            default ->
                throw new CommandFailure(
                    "region=%s is retired or cancelled; see 'kestrel region list'"
                        .formatted(session.getRegion()));
          };
      Result result =
          new Result(
              session.getRegion(),
              cluster.getEpoch(),
              cluster.getMembersList().stream()
                  .map(member -> createMemberRow(member, backfillingNames))
                  .toList(),
              cluster.getRequestedChangesList().stream()
                  .map(MemberListCommand::createChangeRow)
                  .toList(),
              membership.isStale());
      options.output.print(result, formatResult(result));
    }
    return ExitCode.OK;
  }

  /**
   * The ledger still lists a voter as complete after a snapshot install or damage, so its own
   * report counts too.
   */
  private static MemberRow createMemberRow(MemberStatus status, Set<String> backfillingNames) {
    Member member = MembershipViews.decodeMember(status);
    return new MemberRow(
        member.name(),
        status.getRole().name().replace("MEMBER_ROLE_", "").toLowerCase(Locale.ROOT),
        status.getRole() == MemberStatus.MemberRole.MEMBER_ROLE_RETIRING
            ? null
            : Boolean.valueOf(status.getComplete() && !backfillingNames.contains(member.name())),
        status.getResponsive(),
        member.peerAddress(),
        member.apiAddress(),
        member.identityKey());
  }

  private static ChangeRow createChangeRow(RequestedChange change) {
    return new ChangeRow(
        change.getPosition(),
        change.getAddedName(),
        change.getRemovedName(),
        change.getMovedName(),
        change.getWaitReason());
  }

  private static String formatResult(Result result) {
    Table members = new Table("NAME", "ROLE", "HISTORY", "RESPONDS", "PEER ADDRESS", "API ADDRESS");
    for (MemberRow row : result.members()) {
      members.addRow(
          row.name(),
          row.role(),
          row.formatHistory(),
          row.responsive() ? "yes" : "no",
          row.peerAddress(),
          row.apiAddress());
    }
    Table changes = new Table("REQUESTED AT", "ADDS", "REMOVES", "MOVES", "WAITS BECAUSE");
    for (ChangeRow row : result.requestedChanges()) {
      changes.addRow(row.position(), row.added(), row.removed(), row.moved(), row.waitReason());
    }
    return "Region %s, epoch %d\n%s\n%s"
        .formatted(
            result.region(),
            result.epoch(),
            members,
            result.requestedChanges().isEmpty() ? "" : changes);
  }
}
