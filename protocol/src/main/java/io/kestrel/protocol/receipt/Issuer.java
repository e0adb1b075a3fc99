package io.kestrel.protocol.receipt;

import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.ConfigurationProof;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.membership.Configuration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A region with one of its configurations, verified from the genesis.
 *
 * @param addedBy the issuer of the region's addition, on whose keys {@code configuration} depends
 */
public record Issuer(String regionName, Configuration configuration, @Nullable Issuer addedBy) {
  /**
   * Follows {@code proofs} from the first configuration of {@code clusterId}.
   *
   * @param addition proves the entry that added the cluster, if it is not in {@code genesis}
   * @throws VerificationException if a proof is missing or invalid
   */
  public static Issuer verify(
      SigningContext signing,
      Genesis genesis,
      int clusterId,
      @Nullable ReceiptFile addition,
      List<ConfigurationProof> proofs) {
    Issuer first =
        verifyFirstConfiguration(
            genesis, clusterId, addition, file -> file.verify(signing, genesis));
    Configuration last = ConfigurationProof.verifyChainSuffix(signing, first.configuration, proofs);
    return new Issuer(first.regionName, last, first.addedBy);
  }

  /** Returns the regions whose signatures link this one to the genesis, nearest first. */
  public List<String> listAdditionSigners() {
    return Stream.iterate(addedBy, Objects::nonNull, Issuer::addedBy)
        .map(Issuer::regionName)
        .toList();
  }

  static Issuer verifyFirstConfiguration(
      Genesis genesis,
      int clusterId,
      @Nullable ReceiptFile addition,
      Function<ReceiptFile, Issuer> additionVerifier) {
    if (clusterId < genesis.getClusters().size()) {
      if (addition != null) {
        throw new VerificationException(
            "another receipt follows in the file, expected none, since clusterId=%d is in the genesis"
                .formatted(clusterId));
      }
      return new Issuer(
          genesis.getClusters().get(clusterId).name(),
          genesis.getConfigurations().get(clusterId),
          null);
    }
    Issuer signer = addition == null ? null : additionVerifier.apply(addition);
    // With endorsements, a region signs the entry of its own addition, and rests on its endorsers.
    Issuer addedBy =
        signer != null && signer.configuration.clusterId() == clusterId ? signer.addedBy : signer;
    return Optional.ofNullable(addition)
        .filter(file -> genesis.isOwnPosition(file.receipt().range().firstPosition()))
        .flatMap(file -> file.receipt().findAddition(clusterId))
        .map(added -> new Issuer(added.name(), added.configuration(), addedBy))
        .orElseThrow(
            () ->
                new VerificationException(
                    "the signers have clusterId=%d, expected a cluster of the genesis or one whose addition the file proves"
                        .formatted(clusterId)));
  }
}
