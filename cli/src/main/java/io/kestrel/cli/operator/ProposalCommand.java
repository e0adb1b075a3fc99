package io.kestrel.cli.operator;

import static io.kestrel.protocol.command.Command.MAX_SEQUENCE_COUNT;

import io.kestrel.client.KestrelException;
import io.kestrel.client.admin.Administrator;
import io.kestrel.command.CommandFailure;
import io.kestrel.command.OutputOptions;
import io.kestrel.command.key.KeyLocation;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.command.WithdrawCommand;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.support.GenesisFile;
import io.kestrel.support.InputException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code kestrel proposal}. */
@Command(
    name = "proposal",
    description = "Review, sign, submit or withdraw a command that was written with --propose.",
    subcommands = ProposalCommand.Withdraw.class)
public final class ProposalCommand {
  /** A proposal has only the ID of a region, since a name in it would be unsigned. */
  static final class RegionNames {
    @Option(
        names = "--genesis",
        paramLabel = "FILE",
        description = "The network's genesis, to show the approvers' region by name.")
    private @Nullable Path genesisFile;

    @Nullable Genesis readGenesis() {
      return genesisFile == null ? null : GenesisFile.read(genesisFile);
    }
  }

  @Command(
      name = "show",
      description = "Decode a proposal and check its signatures, offline.",
      footer = "%nExample:%n  kestrel proposal show change.toml")
  void showProposal(
      @Parameters(paramLabel = "FILE", description = "The proposal.") Path file,
      @Mixin RegionNames names,
      @Mixin OutputOptions output) {
    CommandProposal proposal = CommandProposal.read(file);
    Genesis genesis = names.readGenesis();
    output.print(proposal.summarize(genesis), proposal.describe(genesis));
  }

  @Command(
      name = "sign",
      description = "Add a signature to a proposal, offline. Review it with 'show' first.",
      footer = "%nExample:%n  kestrel proposal sign change.toml --key operator.key")
  void signProposal(
      @Parameters(paramLabel = "FILE", description = "The proposal, which is updated.") Path file,
      @Option(
              names = "--key",
              required = true,
              paramLabel = "KEY",
              converter = KeyLocation.Converter.class,
              description = "An operator's key file or PKCS#11 URI.")
          KeyLocation key,
      @Mixin RegionNames names,
      @Mixin OutputOptions output)
      throws IOException {
    CommandProposal proposal = CommandProposal.read(file).addSignature(key.openSigner());
    Genesis genesis = names.readGenesis();
    String description = proposal.describe(genesis);
    proposal.replace(file);
    output.print(proposal.summarize(genesis), description);
  }

  @Command(
      name = "submit",
      description = "Submit a signed proposal. Submitting it again has no further effect.",
      footer = "%nExample:%n  kestrel proposal submit change.toml --profile operator.toml")
  void submitProposal(
      @Parameters(
              paramLabel = "FILE",
              arity = "1..*",
              description = "The proposal, or its signers' copies.")
          List<Path> files,
      @Mixin CommandSubmitter submitter,
      @Mixin IncompleteHistoryOption incompleteHistory,
      @Mixin OperatorOptions options)
      throws IOException, InterruptedException {
    CommandProposal proposal =
        files.stream().map(CommandProposal::read).reduce(CommandProposal::merge).orElseThrow();
    try (OperatorSession session =
        new OperatorSession(options.readProfile(), options.timeout, incompleteHistory.isAllowed)) {
      proposal.requireNetwork(session.getNetworkId());
      if (checkUnsigned(session, proposal)) {
        RulesCommand.Activate.checkProposal(session, proposal, options);
        ClusterIdCheck.checkAddition(session, proposal, /* allowsLaterId= */ false);
        if (!incompleteHistory.isAllowed) {
          HistorySourceCheck.checkCommand(session, proposal.getCommand(), options);
        }
      }
      submitter.submitAndFollow(session, proposal.signedCommand(), options);
    }
  }

  /** Returns false if the command has executed. A region may hold an earlier submission of it. */
  private static boolean checkUnsigned(OperatorSession session, CommandProposal proposal) {
    try {
      return session.getAdministrator().checkUnsigned(proposal.getCommand());
    } catch (KestrelException exception) {
      throw exception.isFinalRejection()
          ? exception
          : exception.appendLine(
              "This run submitted nothing. An earlier submission that got no result can still take"
                  + " effect, unless you run 'kestrel proposal withdraw'.");
    }
  }

  @Command(
      name = "withdraw",
      description = "Void a signed command that has not executed.",
      footer =
          "%nExample:%n  kestrel proposal withdraw change.toml --sign-with second.key --profile"
              + " operator.toml")
  static final class Withdraw extends GovernanceCommand {
    private static final Pattern HASH_PATTERN = Pattern.compile("\\p{XDigit}{64}");

    @Parameters(
        paramLabel = "FILE|HASH",
        description = "The proposal; or the command's hash, with --of-region or --of-network.")
    private String target;

    @Option(
        names = "--of-region",
        paramLabel = "NAME",
        description = "This region's operators approved the command.")
    private @Nullable String targetRegion;

    @Option(names = "--of-network", description = "The network's operators approved the command.")
    private boolean ofNetwork;

    @Option(
        names = "--sequence",
        paramLabel = "NUMBER",
        description = "With a hash, the command's sequence number. Default: ${DEFAULT-VALUE}.")
    private long sequence;

    /** The ledger accepts any hash in any scope, but voids only a command of that scope. */
    @Override
    Scope getScope(OperatorSession session) {
      if (ofNetwork && targetRegion != null) {
        throw new InputException("both --of-network and --of-region are set, expected at most one");
      }
      boolean hasScopeOption = ofNetwork || targetRegion != null;
      if (isHash()) {
        if (!hasScopeOption) {
          throw new InputException(
              "a hash does not tell whose command it is; pass the proposal's file instead, or add"
                  + " --of-region NAME or --of-network");
        }
        return session.getScope(targetRegion);
      }
      CommandProposal proposal = CommandProposal.read(Path.of(target));
      proposal.requireNetwork(session.getNetworkId());
      Scope scope = proposal.getCommand().scope();
      if (hasScopeOption && !scope.equals(session.getScope(targetRegion))) {
        throw new InputException(
            "%s is a command of %s; omit --of-region and --of-network"
                .formatted(target, proposal.describeApprovers(null)));
      }
      return scope;
    }

    @Override
    Operation createOperation(OperatorSession session) {
      if (isHash()) {
        WithdrawCommand withdrawal = new WithdrawCommand(Hash.parseHex(target));
        if (sequence < 0) {
          throw new InputException("--sequence=" + sequence + ", expected at least 0");
        }
        session.getAdministrator().checkWithdrawal(getScope(session), withdrawal, sequence);
        return withdrawal;
      }
      CommandProposal proposal = CommandProposal.read(Path.of(target));
      requireExecutionIsDetectable(session.getAdministrator(), proposal);
      return new WithdrawCommand(proposal.getCommand().computeHash());
    }

    /**
     * The ledger detects an executed command by its hash, which it keeps only for recent commands
     * of rules version 2 or later. It would record the withdrawal of any other as a success.
     */
    private static void requireExecutionIsDetectable(
        Administrator administrator, CommandProposal proposal) {
      var command = proposal.getCommand();
      long usedCount =
          administrator.getOperators(command.scope()).getNextSequence() - command.sequence();
      if (usedCount <= (command.getFirstRulesVersion() >= Rules.V2 ? MAX_SEQUENCE_COUNT : 0)) {
        return;
      }
      long position;
      try {
        position = administrator.submitCommand(SignedCommand.createUnsigned(command)).getPosition();
      } catch (KestrelException exception) {
        if (!exception.isRejectedWith(ResultCode.SEQUENCE_USED)) {
          throw exception;
        }
        throw new CommandFailure(
            "sequence_used: the command cannot execute any more, because it or another has taken sequence=%d; nothing was withdrawn"
                .formatted(command.sequence()),
            exception);
      }
      throw new CommandFailure(
          "already_executed: commandHash=%s has executed at position=%d"
              .formatted(command.computeHash(), position));
    }

    private boolean isHash() {
      return HASH_PATTERN.matcher(target).matches();
    }
  }
}
