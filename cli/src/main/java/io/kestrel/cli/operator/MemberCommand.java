package io.kestrel.cli.operator;

import io.kestrel.cli.server.RetireCommand;
import io.kestrel.protocol.command.MemberOperation;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.Scope;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code kestrel member}. */
@Command(
    name = "member",
    description = "List and change the replicas of a region.",
    subcommands = {
      MemberListCommand.class,
      MemberHistoryCommand.class,
      MemberPinsCommand.class,
      MemberCommand.Add.class,
      MemberCommand.Remove.class,
      MemberCommand.Replace.class,
      RetireCommand.class,
      MemberCommand.SetAddresses.class,
      MemberCommand.Cancel.class
    })
public final class MemberCommand {
  /** A change that the operators of the session's region approve. */
  abstract static class MemberChange extends GovernanceCommand {
    @Override
    final Scope getScope(OperatorSession session) {
      return new Scope.RegionScope(session.getClusterId());
    }
  }

  @Command(
      name = "add",
      description = "Admit a replica as a learner. It becomes a voter once it has synced.",
      footer =
          "%nExample:%n  kestrel member add lagos-5/member.toml --region lagos --profile"
              + " operator.toml")
  static final class Add extends MemberChange {
    @Parameters(paramLabel = "MEMBER_FILE", description = "The new replica's member.toml.")
    private Path memberFile;

    @Override
    Operation createOperation(OperatorSession session) {
      return new MemberOperation.AddMember(session.readJoiningMember(memberFile));
    }
  }

  @Command(
      name = "remove",
      description = "Remove a voter, or stop serving a removed replica that never reported.",
      footer = "%nExample:%n  kestrel member remove lagos-5 --region lagos --profile operator.toml")
  static final class Remove extends MemberChange {
    @Parameters(paramLabel = "NAME", description = "The replica to remove.")
    private String name;

    @Option(
        names = "--allow-lower-fault-tolerance",
        description = "Proceed although the region will tolerate fewer faulty replicas.")
    private boolean allowLowerFaultTolerance;

    @Override
    Operation createOperation(OperatorSession session) {
      return new MemberOperation.RemoveMember(name, allowLowerFaultTolerance);
    }
  }

  @Command(
      name = "replace",
      description = {
        "Sync a new replica, and swap it for a voter in one change.",
        "Shows the progress, and says when the old machine can be switched off."
      },
      footer =
          "%nExample:%n  kestrel member replace lagos-1 lagos-5/member.toml --region lagos"
              + " --profile operator.toml")
  static final class Replace extends MemberChange {
    @Parameters(index = "0", paramLabel = "NAME", description = "The voter to remove.")
    private String name;

    @Parameters(
        index = "1",
        paramLabel = "MEMBER_FILE",
        description = "The new replica's member.toml.")
    private Path memberFile;

    @Override
    Operation createOperation(OperatorSession session) {
      return new MemberOperation.ReplaceMember(name, session.readJoiningMember(memberFile));
    }
  }

  @Command(
      name = "set-addresses",
      description = {
        "Change the addresses of a replica, which keeps its identity and its data.",
        "A voter's change takes effect once its region reaches it at both."
      },
      footer =
          "%nExample:%n  kestrel member set-addresses lagos-2/member.toml --profile operator.toml")
  static final class SetAddresses extends MemberChange {
    @Parameters(
        paramLabel = "MEMBER_FILE",
        description = "Its member.toml, with the new addresses.")
    private Path memberFile;

    @Override
    Operation createOperation(OperatorSession session) {
      return new MemberOperation.SetMemberAddresses(
          OperatorSession.readMemberFile(memberFile, session.getRegion()).member());
    }
  }

  @Command(
      name = "cancel",
      description = "Withdraw a requested change that has not taken effect.",
      footer = "%nExample:%n  kestrel member cancel lagos-5 --region lagos --profile operator.toml")
  static final class Cancel extends MemberChange {
    @Parameters(paramLabel = "NAME", description = "The replica that the change concerns.")
    private String name;

    @Override
    Operation createOperation(OperatorSession session) {
      return new MemberOperation.CancelChange(name);
    }
  }
}
