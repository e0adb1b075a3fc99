package io.kestrel.core.ledger;

import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.CommandSignature;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.genesis.OperatorSet;
import java.util.List;

/** Checks that a command is the next one of its scope, and that the scope's signers signed it. */
final class CommandAuthenticator {
  private CommandAuthenticator() {}

  /** Returns the decoded command, or throws {@link CommandRejection}. Cheap checks come first. */
  static SignedCommand authenticateCommand(
      SigningContext signing, Governance governance, EncodedCommand encoded) {
    SignedCommand signed;
    try {
      signed = SignedCommand.fromEncodedCommand(encoded);
    } catch (DecodeException exception) {
      throw new CommandRejection(
          ResultCode.MALFORMED_COMMAND, "%s", String.valueOf(exception.getMessage()));
    }
    Command command = signed.command();
    if (command.scope() instanceof Scope.ReplicaScope scope) {
      requireSequence(command, governance.requireMember(scope).nextSequence);
      requireSignatures(signing, signed, new OperatorSet(1, List.of(scope.identityKey())));
    } else {
      OperatorState state = governance.requireOperatorState(command.scope());
      requireSequence(command, state.nextSequence());
      requireSignatures(signing, signed, state.operators());
    }
    return signed;
  }

  private static void requireSequence(Command command, long nextSequence) {
    if (command.sequence() < nextSequence) {
      throw new CommandRejection(
          ResultCode.SEQUENCE_USED,
          "sequence=%d, expected %d: this command or another has executed under that number",
          command.sequence(),
          nextSequence);
    }
    if (command.sequence() > nextSequence) {
      throw new CommandRejection(
          ResultCode.SEQUENCE_TOO_HIGH,
          "sequence=%d, expected %d: submit the earlier commands first",
          command.sequence(),
          nextSequence);
    }
  }

  /** Every signature must be valid, so an entry names exactly those who approved it. */
  private static void requireSignatures(
      SigningContext signing, SignedCommand signed, OperatorSet signers) {
    List<CommandSignature> signatures = signed.signatures();
    if (signatures.size() < signers.threshold()) {
      throw new CommandRejection(
          ResultCode.TOO_FEW_SIGNATURES,
          "signatureCount=%d, expected at least %d; collect more signatures",
          signatures.size(),
          signers.threshold());
    }
    for (CommandSignature signature : signatures) {
      if (!signers.keys().contains(signature.key())) {
        throw new CommandRejection(
            ResultCode.UNAUTHORIZED_SIGNER,
            "key=%s may not sign for scope=%s",
            signature.key(),
            signed.command().scope());
      }
      if (!signature.isValid(signing, signed.command())) {
        throw new CommandRejection(
            ResultCode.INVALID_SIGNATURE,
            "the signature of key=%s is not for this command and networkId=%s",
            signature.key(),
            signing.networkId());
      }
    }
  }
}
