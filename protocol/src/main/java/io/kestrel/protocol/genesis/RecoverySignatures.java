package io.kestrel.protocol.genesis;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.crypto.SignatureScheme;
import io.kestrel.protocol.crypto.SigningContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** Adds and verifies the operators' signatures on a genesis with a {@link Recovery}. */
public final class RecoverySignatures {
  private RecoverySignatures() {}

  /**
   * Returns {@code genesis} with a signature by {@code privateKey}, in the order of the operators.
   */
  public static Genesis addSignature(
      SignatureScheme scheme, Genesis genesis, PrivateKey privateKey) {
    return addSignature(
        scheme,
        genesis,
        scheme.derivePublicKey(privateKey),
        message -> scheme.sign(privateKey, message));
  }

  /** Does the same with {@code signer}, which signs with the private key of {@code key}. */
  public static Genesis addSignature(
      SignatureScheme scheme, Genesis genesis, PublicKey key, Function<byte[], Signature> signer) {
    Recovery recovery = requireNonNull(genesis.findRecovery());
    List<Recovery.OperatorSignature> signatures = new ArrayList<>(recovery.signatures());
    signatures.removeIf(signature -> signature.key().equals(key));
    signatures.add(
        new Recovery.OperatorSignature(
            key,
            signer.apply(
                createContext(scheme, recovery)
                    .getSignedBytes(Domain.RECOVERY, removeSignatures(genesis, recovery)))));
    signatures.sort(
        Comparator.comparingInt(signature -> recovery.operators().keys().indexOf(signature.key())));
    return genesis.withRecovery(recovery.withSignatures(signatures));
  }

  /**
   * Returns how many more operators must sign; 0 for a genesis without a recovery.
   *
   * @throws VerificationException if a signature is invalid, repeated, or not an operator's
   */
  public static int countMissing(SignatureScheme scheme, Genesis genesis) {
    Recovery recovery = genesis.findRecovery();
    if (recovery == null) {
      return 0;
    }
    Set<PublicKey> unusedKeys = new HashSet<>(recovery.operators().keys());
    Genesis message = removeSignatures(genesis, recovery);
    for (Recovery.OperatorSignature signed : recovery.signatures()) {
      if (!unusedKeys.remove(signed.key())
          || !createContext(scheme, recovery)
              .verify(signed.key(), Domain.RECOVERY, message, signed.signature())) {
        throw new VerificationException(
            "the recovery has a signature by key=%s, expected one valid signature by each of several network operators"
                .formatted(signed.key()));
      }
    }
    return Math.max(0, recovery.operators().threshold() - recovery.signatures().size());
  }

  /** Throws {@link VerificationException} unless {@link #countMissing} is 0. */
  public static void verifyThreshold(SignatureScheme scheme, Genesis genesis) {
    int missingCount = countMissing(scheme, genesis);
    if (missingCount > 0) {
      throw new VerificationException(
          "the recovery lacks %d of its operators' signatures; use the genesis that 'kestrel recover sign' writes"
              .formatted(missingCount));
    }
  }

  private static Genesis removeSignatures(Genesis genesis, Recovery recovery) {
    return genesis.withRecovery(recovery.withSignatures(List.of()));
  }

  private static SigningContext createContext(SignatureScheme scheme, Recovery recovery) {
    return new SigningContext(scheme, recovery.previous().getNetworkId());
  }
}
