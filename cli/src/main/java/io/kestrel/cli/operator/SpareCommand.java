package io.kestrel.cli.operator;

import io.kestrel.client.admin.MembershipViews;
import io.kestrel.command.CommandFailure;
import io.kestrel.command.DurationConverter;
import io.kestrel.command.Table;
import io.kestrel.protocol.api.Membership;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RotationOperation;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Member;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code kestrel spare}. */
@Command(
    name = "spare",
    description = "Approve, list and revoke the replicas that replace a region's voters.",
    subcommands = {
      SpareCommand.Approve.class,
      SpareCommand.ListSpares.class,
      SpareCommand.Revoke.class
    })
public final class SpareCommand {
  @Command(
      name = "approve",
      description = {
        "Add replicas to the pool of spares, in the order of their use.",
        "Each can then become a voter without a further signature. Approving a spare again renews"
            + " it."
      },
      footer =
          "%nExample:%n  kestrel spare approve spares/*/member.toml --region lagos --profile"
              + " operator.toml")
  static final class Approve extends MemberCommand.MemberChange {
    @Parameters(
        arity = "1..*",
        paramLabel = "MEMBER_FILE",
        description = "Each spare's member.toml.")
    private List<Path> memberFiles;

    @Option(
        names = "--valid-for",
        paramLabel = "DURATION",
        defaultValue = "2160h",
        converter = DurationConverter.class,
        description = "How long from now the spares can be used. Default: ${DEFAULT-VALUE}.")
    private Duration validity;

    @Override
    Operation createOperation(OperatorSession session) {
      return new RotationOperation.ApproveSpares(
          memberFiles.stream().map(session::readJoiningMember).toList(),
          Instant.now().plus(validity).toEpochMilli());
    }
  }

  @Command(
      name = "revoke",
      description = {
        "Remove an unused spare for good, and withdraw the replacement that uses it.",
        "One operator's signature suffices."
      },
      footer = "%nExample:%n  kestrel spare revoke lagos-7 --region lagos --profile operator.toml")
  static final class Revoke extends RotationCommand.AnyOperatorCommand {
    @Parameters(paramLabel = "NAME", description = "The spare.")
    private String name;

    @Override
    Operation createOperation(OperatorSession session) {
      return listRows(session.getAdministrator().getMembership(), session).stream()
          .filter(row -> row.name().equals(name))
          .map(row -> new RotationOperation.RevokeSpare(row.identityKey()))
          .findFirst()
          .orElseThrow(
              () ->
                  new CommandFailure(
                      "unknown_spare: region %s has no unused spare %s; see 'kestrel spare list'"
                          .formatted(session.getRegion(), name)));
    }
  }

  private record SpareRow(
      String name, String expiry, String peerAddress, String apiAddress, PublicKey identityKey) {}

  @Command(
      name = "list",
      description = "List a region's unused spares, in the order of their use.",
      footer = "%nExample:%n  kestrel spare list --region lagos --profile operator.toml")
  static final class ListSpares implements Callable<Integer> {
    @Mixin private OperatorOptions options;

    @Override
    public Integer call() throws IOException {
      try (OperatorSession session = options.openSession()) {
        List<SpareRow> rows = listRows(session.readMembership(options.output).value(), session);
        Table table = new Table("NAME", "EXPIRES", "PEER ADDRESS", "IDENTITY KEY");
        rows.forEach(
            row -> table.addRow(row.name(), row.expiry(), row.peerAddress(), row.identityKey()));
        options.output.print(rows, table.toString());
      }
      return ExitCode.OK;
    }
  }

  private static List<SpareRow> listRows(Membership membership, OperatorSession session) {
    return MembershipViews.findCluster(membership, session.getClusterId()).stream()
        .flatMap(cluster -> cluster.getRotation().getSparesList().stream())
        .map(
            spare -> {
              Member member = ByteReader.decode(spare.getMember().toByteArray(), Member::decode);
              return new SpareRow(
                  member.name(),
                  Instant.ofEpochMilli(spare.getExpiryMillis()).toString(),
                  member.peerAddress(),
                  member.apiAddress(),
                  member.identityKey());
            })
        .toList();
  }
}
