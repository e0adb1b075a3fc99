package io.kestrel.ledger;

import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.CommandSignature;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SetOperators;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.genesis.OperatorSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Checks that a command may take its scope's next sequence number, and that the scope's signers
 * signed it.
 */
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
    requireRules(governance, command);
    if (command.scope() instanceof Scope.ReplicaScope scope) {
      requireSequence(command, governance.requireMember(scope).nextSequence);
      requireSignatures(
          signing, signed, new OperatorSet(1, List.of(scope.identityKey())), Set.of());
    } else {
      OperatorState state = governance.requireOperatorState(command.scope());
      requireSequence(command, state.nextSequence());
      requireUnused(command.computeHash(), state);
      requireExpiry(governance, command);
      requireSignatures(signing, signed, state.operators(), listNewKeys(governance, command));
    }
    return signed;
  }

  static void requireRules(Governance governance, Command command) {
    if (command.getFirstRulesVersion() > governance.getRulesVersion()) {
      throw new CommandRejection(
          ResultCode.RULES_NOT_ACTIVE,
          "the ledger has rulesVersion=%d, expected %d for this command; see 'kestrel rules"
              + " activate'",
          governance.getRulesVersion(),
          command.getFirstRulesVersion());
    }
  }

  private static void requireExpiry(Governance governance, Command command) {
    if (governance.getRules().hasPendingCommands() && command.expiryMillis() == Command.NO_EXPIRY) {
      throw new CommandRejection(
          ResultCode.COMMAND_EXPIRED,
          "the command has no expiry, expected one under rulesVersion=%d; propose it again with the"
              + " current 'kestrel' or Administrator.createCommand",
          governance.getRulesVersion());
    }
  }

  private static void requireUnused(Hash hash, OperatorState state) {
    long position = state.findCommandPosition(hash);
    if (position != Entry.NO_POSITION) {
      throw new CommandRejection(
          ResultCode.SEQUENCE_USED, "commandHash=%s has executed at position=%d", hash, position);
    }
    if (state.isWithdrawn(hash)) {
      throw new CommandRejection(
          ResultCode.COMMAND_WITHDRAWN, "the operators have withdrawn commandHash=%s", hash);
    }
  }

  /** Returns the keys that must sign to prove that somebody holds them. */
  private static Set<PublicKey> listNewKeys(Governance governance, Command command) {
    Set<PublicKey> newKeys = new LinkedHashSet<>();
    for (Operation operation : command.operations()) {
      if (operation instanceof SetOperators(Scope target, OperatorSet operators)
          && governance.getRules().requiresNewKeySignatures()) {
        OperatorState current = governance.findOperatorState(target);
        if (current != null) {
          operators.keys().stream()
              .filter(key -> !current.operators().keys().contains(key))
              .forEach(newKeys::add);
        }
      }
    }
    return newKeys;
  }

  private static void requireSequence(Command command, long nextSequence) {
    if (nextSequence - command.sequence() >= command.sequenceCount()) {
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
      SigningContext signing, SignedCommand signed, OperatorSet signers, Set<PublicKey> newKeys) {
    List<CommandSignature> signatures = signed.signatures();
    List<PublicKey> keys = signatures.stream().map(CommandSignature::key).toList();
    long approvalCount =
        keys.stream().filter(key -> signers.keys().contains(key) || !newKeys.contains(key)).count();
    if (approvalCount < signers.threshold()) {
      throw new CommandRejection(
          ResultCode.TOO_FEW_SIGNATURES,
          "signatureCount=%d, expected at least %d; collect more signatures",
          approvalCount,
          signers.threshold());
    }
    for (PublicKey key : newKeys) {
      if (!keys.contains(key)) {
        throw new CommandRejection(
            ResultCode.NEW_KEY_UNSIGNED,
            "the new operator key=%s has not signed, expected its signature as proof of possession",
            key);
      }
    }
    for (CommandSignature signature : signatures) {
      if (!signers.keys().contains(signature.key()) && !newKeys.contains(signature.key())) {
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
