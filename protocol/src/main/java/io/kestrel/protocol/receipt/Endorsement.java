package io.kestrel.protocol.receipt;

import io.kestrel.protocol.batch.ConfigurationProof;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.genesis.Genesis;
import java.util.List;

/**
 * An older cluster's statement of an addition, with the proofs that lead to its signers' epoch.
 *
 * @param configurationProofs none in a compact file
 */
public record Endorsement(
    Certified<AdditionStatement> addition, List<ConfigurationProof> configurationProofs)
    implements Encodable {
  public Endorsement {
    configurationProofs = List.copyOf(configurationProofs);
  }

  static Endorsement decode(ByteReader reader) {
    return new Endorsement(
        Certified.decode(reader, AdditionStatement::decode), ReceiptFile.decodeProofs(reader));
  }

  public int getSignerId() {
    return addition.statement().clusterId();
  }

  /**
   * Returns the first configuration of the last cluster in {@code chain}, which starts at a cluster
   * of {@code genesis}.
   *
   * @throws VerificationException if a proof is missing or invalid
   */
  static Issuer verifyChain(
      SigningContext signing,
      Genesis genesis,
      List<Endorsement> chain,
      ConfigurationResolver resolver) {
    int firstId = chain.get(0).getSignerId();
    Issuer issuer = Issuer.verify(signing, genesis, firstId, null, List.of());
    for (Endorsement step : chain) {
      AdditionStatement statement = step.addition.statement();
      step.addition.verify(
          signing,
          resolver.resolveConfiguration(
              issuer.configuration(), statement.epoch(), step.configurationProofs));
      issuer =
          new Issuer(
              "cluster " + statement.getAddedClusterId(), statement.firstConfiguration(), issuer);
    }
    return issuer;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.write(addition).writeList(configurationProofs);
  }
}
