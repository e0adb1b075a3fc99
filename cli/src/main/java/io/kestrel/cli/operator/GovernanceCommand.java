package io.kestrel.cli.operator;

import io.kestrel.client.Signer;
import io.kestrel.client.admin.Administrator;
import io.kestrel.client.admin.RequiredSigners;
import io.kestrel.command.DurationConverter;
import io.kestrel.command.key.KeyLocation;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.support.InputException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * A command that needs a threshold of operators' signatures. With enough keys it is submitted at
 * once; with {@code --propose} it is written to a file that the other operators sign.
 */
@CommandLine.Command(sortOptions = false, sortSynopsis = false)
abstract class GovernanceCommand implements Callable<Integer> {
  private static final Duration PROPOSAL_LIFETIME = Duration.ofDays(4);

  @Option(
      names = "--sign-with",
      paramLabel = "KEY",
      converter = KeyLocation.Converter.class,
      description = "A further operator's key file or PKCS#11 URI. The profile's key signs too.")
  private List<KeyLocation> keys = new ArrayList<>();

  @Option(
      names = "--propose",
      paramLabel = "FILE",
      description = "Write a proposal for 'kestrel proposal sign' instead of submitting.")
  private @Nullable Path proposalFile;

  @Option(
      names = "--expires-in",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description =
          "How long the signed command can take effect. Default: 10m, or 96h with --propose.")
  private @Nullable Duration lifetime;

  @Mixin private CommandSubmitter submitter;
  @Mixin OperatorOptions options;

  abstract Operation createOperation(OperatorSession session) throws IOException;

  /** Returns the operations that the command has after that of {@link #createOperation}. */
  List<Operation> createFurtherOperations(OperatorSession session) {
    return List.of();
  }

  /** Returns whose signatures the command needs. */
  Scope getScope(OperatorSession session) {
    return Scope.NETWORK;
  }

  boolean allowsIncompleteHistory() {
    return false;
  }

  /** Returns the ID that the replicas of an added region have, or null if there is none. */
  @Nullable Integer findAddedClusterId() {
    return null;
  }

  @Override
  public final Integer call() throws IOException, InterruptedException {
    try (OperatorSession session =
        new OperatorSession(options.readProfile(), options.timeout, allowsIncompleteHistory())) {
      List<Operation> operations = createValidOperations(session);
      Scope scope = getScope(session);
      Command command = createCommand(session, scope, operations);
      session.getAdministrator().checkNewCommand(ClusterIdCheck.removeClusterId(command));
      RequiredSigners signers =
          RequiredSigners.create(session.getAdministrator().getMembership(), command);
      SignedCommand signed =
          session.getAdministrator().signCommand(command, collectSigners(session, signers));
      CommandProposal proposal =
          new CommandProposal(session.getNetworkId(), signed, findAddedClusterId());
      ClusterIdCheck.checkAddition(session, proposal, /* allowsLaterId= */ proposalFile != null);
      int approvalCount = signers.countApprovals(signed);
      int missingCount = Math.max(0, signers.threshold() - approvalCount);
      List<PublicKey> unprovenKeys = signers.listUnprovenKeys(signed);
      if (proposalFile != null) {
        writeProposal(
            proposal, session.readGenesis(), proposalFile, missingCount + unprovenKeys.size());
      } else if (missingCount > 0) {
        throw new InputException(
            "signatureCount=%d, expected threshold=%d; add --sign-with KEY_FILE, or --propose FILE to collect signatures from other machines"
                .formatted(approvalCount, signers.threshold()));
      } else if (!unprovenKeys.isEmpty()) {
        throw new InputException(
            "the new operator keys=%s have not signed, expected their signatures as proof of possession; add --sign-with KEY_FILE, or --propose FILE"
                .formatted(unprovenKeys));
      } else {
        if (!allowsIncompleteHistory()) {
          HistorySourceCheck.checkCommand(session, command, options);
        }
        submitter.submitAndFollow(session, signed, options);
      }
    }
    return ExitCode.OK;
  }

  private Command createCommand(OperatorSession session, Scope scope, List<Operation> operations) {
    boolean isProposal = proposalFile != null;
    Duration duration =
        Objects.requireNonNullElse(
            lifetime, isProposal ? PROPOSAL_LIFETIME : Administrator.DEFAULT_LIFETIME);
    Command command =
        session
            .getAdministrator()
            .createCommand(
                scope,
                operations,
                duration,
                isProposal ? Command.getMaxSequenceCount(scope, operations) : 1);
    Instant expiry = Instant.ofEpochMilli(command.expiryMillis());
    if (command.expiryMillis() != Command.NO_EXPIRY
        && expiry.isAfter(Instant.now().plus(duration))) {
      options.output.printProgress(
          "Warning: the chain time or network time of %s is ahead of this machine's clock, so the command has expiry=%s"
              .formatted(session.getRegion(), expiry));
    }
    return command;
  }

  private List<Operation> createValidOperations(OperatorSession session) throws IOException {
    try {
      return Stream.concat(
              Stream.of(createOperation(session)), createFurtherOperations(session).stream())
          .toList();
    } catch (IllegalArgumentException exception) {
      throw new InputException(exception);
    }
  }

  /** The profile's key may belong to another scope; a key that was named must not. */
  private Signer[] collectSigners(OperatorSession session, RequiredSigners required)
      throws IOException {
    List<Signer> signers = new ArrayList<>();
    if (required.containsKey(session.getSigner().getPublicKey())) {
      signers.add(session.getSigner());
    }
    for (KeyLocation key : keys) {
      Signer signer = key.openSigner();
      if (!required.containsKey(signer.getPublicKey())) {
        throw new InputException(
            key + " is not a key that approves this command; see 'kestrel operator list'");
      }
      signers.add(signer);
    }
    return signers.toArray(Signer[]::new);
  }

  private void writeProposal(CommandProposal proposal, Genesis genesis, Path file, int missingCount)
      throws IOException {
    proposal.create(file);
    options.output.print(
        proposal.summarize(genesis),
        "%sWrote %s. It needs %d more signature(s) from 'kestrel proposal sign', then 'kestrel proposal submit'."
            .formatted(proposal.describe(genesis), file, missingCount));
  }
}
