package io.kestrel.cli.operator;

import com.google.protobuf.ByteString;
import io.kestrel.protocol.api.Operators;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.KeyFiles;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.server.config.InputException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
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
  @Option(
      names = "--sign-with",
      paramLabel = "KEY_FILE",
      description = "A further operator's private key. The profile's key signs too.")
  private List<Path> keyFiles = new ArrayList<>();

  @Option(
      names = "--propose",
      paramLabel = "FILE",
      description = "Write a proposal for 'kestrel proposal sign' instead of submitting.")
  private @Nullable Path proposalFile;

  @Mixin private CommandSubmitter submitter;
  @Mixin private OperatorOptions options;

  abstract Operation createOperation(OperatorSession session) throws IOException;

  /** Returns whose signatures the command needs. */
  Scope getScope(OperatorSession session) {
    return Scope.NETWORK;
  }

  @Override
  public final Integer call() throws IOException, InterruptedException {
    try (OperatorSession session = options.openSession()) {
      List<Operation> operations = List.of(createValidOperation(session));
      Scope scope = getScope(session);
      Operators operators = session.getAdministrator().getOperators(scope);
      Command command = new Command(scope, operators.getNextSequence(), operations);
      options.timeout.await(
          session.getOperator().checkCommand(SignedCommand.createUnsigned(command)));
      SignedCommand signed =
          session.getAdministrator().signCommand(command, collectKeys(session, operators));
      int missingCount = operators.getThreshold() - signed.signatures().size();
      if (proposalFile != null) {
        writeProposal(
            new CommandProposal(session.getNetworkId(), signed), proposalFile, missingCount);
      } else if (missingCount > 0) {
        throw new InputException(
            "signatureCount=%d, expected threshold=%d; add --sign-with KEY_FILE, or --propose FILE to collect signatures from other machines"
                .formatted(signed.signatures().size(), operators.getThreshold()));
      } else {
        submitter.submitAndFollow(session, signed, options);
      }
    }
    return ExitCode.OK;
  }

  private Operation createValidOperation(OperatorSession session) throws IOException {
    try {
      return createOperation(session);
    } catch (IllegalArgumentException exception) {
      throw new InputException(exception);
    }
  }

  /** The profile's key may belong to another scope; a key that was named must not. */
  private List<PrivateKey> collectKeys(OperatorSession session, Operators operators)
      throws IOException {
    List<PrivateKey> keys = new ArrayList<>();
    if (isOperator(session.getKey(), operators)) {
      keys.add(session.getKey());
    }
    for (Path keyFile : keyFiles) {
      PrivateKey key = KeyFiles.readPrivateKey(keyFile);
      if (!isOperator(key, operators)) {
        throw new InputException(
            keyFile + " is not a key that approves this command; see 'kestrel operator list'");
      }
      keys.add(key);
    }
    return keys;
  }

  private static boolean isOperator(PrivateKey key, Operators operators) {
    ByteString publicKey = ByteString.copyFrom(Ed25519.INSTANCE.derivePublicKey(key).toBytes());
    return operators.getPublicKeysList().contains(publicKey);
  }

  private void writeProposal(CommandProposal proposal, Path file, int missingCount)
      throws IOException {
    proposal.create(file);
    options.output.print(
        proposal.summarize(),
        "%sWrote %s. It needs %d more signature(s) from 'kestrel proposal sign', then 'kestrel proposal submit'."
            .formatted(proposal.describe(), file, Math.max(0, missingCount)));
  }
}
