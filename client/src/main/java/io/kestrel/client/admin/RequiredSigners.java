package io.kestrel.client.admin;

import io.kestrel.client.KestrelException;
import io.kestrel.protocol.api.Membership;
import io.kestrel.protocol.api.Operators;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.CommandSignature;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.SetOperators;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.genesis.Rules;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Whose signatures the ledger requires for one command.
 *
 * @param threshold how many of {@code operatorKeys} must sign
 * @param newKeys the keys that the command makes operators; each signs as proof of possession
 */
public record RequiredSigners(
    int threshold, List<PublicKey> operatorKeys, List<PublicKey> newKeys) {
  public static RequiredSigners create(Membership membership, Command command) {
    Set<PublicKey> newKeys = new LinkedHashSet<>();
    for (Operation operation : command.operations()) {
      if (operation instanceof SetOperators rotation
          && new Rules(membership.getRulesVersion()).requiresNewKeySignatures()) {
        List<PublicKey> currentKeys =
            MembershipViews.decodeKeys(MembershipViews.getOperators(membership, rotation.target()));
        rotation.operators().keys().stream()
            .filter(key -> !currentKeys.contains(key))
            .forEach(newKeys::add);
      }
    }
    Operators operators = MembershipViews.getOperators(membership, command.scope());
    return new RequiredSigners(
        operators.getThreshold(), MembershipViews.decodeKeys(operators), List.copyOf(newKeys));
  }

  public boolean containsKey(PublicKey key) {
    return operatorKeys.contains(key) || newKeys.contains(key);
  }

  public int countApprovals(SignedCommand signed) {
    return (int) listSigners(signed).stream().filter(operatorKeys::contains).count();
  }

  public List<PublicKey> listUnprovenKeys(SignedCommand signed) {
    List<PublicKey> signers = listSigners(signed);
    return newKeys.stream().filter(key -> !signers.contains(key)).toList();
  }

  /**
   * Drops the signatures for which the ledger would reject the command, such as a former
   * operator's.
   */
  SignedCommand selectSignatures(SignedCommand signed) {
    return new SignedCommand(
        signed.command(),
        signed.signatures().stream().filter(signature -> containsKey(signature.key())).toList());
  }

  /** Returns null if the signatures of {@code signed} suffice. */
  @Nullable KestrelException findRejection(SignedCommand signed) {
    if (countApprovals(signed) < threshold) {
      return KestrelException.createRejection(
          ResultCode.TOO_FEW_SIGNATURES,
          "signatureCount=%d, expected at least %d; collect more signatures. No signature was sent."
              .formatted(countApprovals(signed), threshold));
    }
    List<PublicKey> unprovenKeys = listUnprovenKeys(signed);
    return unprovenKeys.isEmpty()
        ? null
        : KestrelException.createRejection(
            ResultCode.NEW_KEY_UNSIGNED,
            "the new operator keys=%s have not signed, expected their signatures as proof of possession. No signature was sent."
                .formatted(unprovenKeys));
  }

  private static List<PublicKey> listSigners(SignedCommand signed) {
    return signed.signatures().stream().map(CommandSignature::key).toList();
  }
}
