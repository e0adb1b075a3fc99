package io.kestrel.protocol.batch;

import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.membership.Configuration;
import java.util.List;

/** The last header of an epoch with its certificate, and the configuration that it starts. */
public record ConfigurationProof(
    BatchHeader header, Certificate certificate, Configuration nextConfiguration)
    implements Encodable {
  public static ConfigurationProof decode(ByteReader reader) {
    return new ConfigurationProof(
        BatchHeader.decode(reader), Certificate.decode(reader), Configuration.decode(reader));
  }

  /**
   * Follows consecutive proofs from {@code trusted}, and returns the configuration that they lead
   * to.
   *
   * @throws VerificationException if a proof is missing or invalid
   */
  public static Configuration verifyChain(
      SigningContext signing, Configuration trusted, List<ConfigurationProof> proofs) {
    Configuration configuration = trusted;
    for (ConfigurationProof proof : proofs) {
      proof.verify(signing, configuration);
      configuration = proof.nextConfiguration();
    }
    return configuration;
  }

  /** Does the same for a list that may begin before the epoch of {@code trusted}. */
  public static Configuration verifyChainSuffix(
      SigningContext signing, Configuration trusted, List<ConfigurationProof> proofs) {
    return verifyChain(
        signing,
        trusted,
        proofs.stream().filter(proof -> proof.header().epoch() >= trusted.epoch()).toList());
  }

  /**
   * Checks that a quorum of {@code configuration} handed over to {@code nextConfiguration}.
   *
   * @throws VerificationException if not
   */
  public void verify(SigningContext signing, Configuration configuration) {
    if (!nextConfiguration.computeHash().equals(header.nextConfigurationHash())) {
      throw new VerificationException(
          "configuration of epoch=%d does not have the header's nextConfigurationHash=%s"
              .formatted(nextConfiguration.epoch(), header.nextConfigurationHash()));
    }
    certificate.verify(signing, configuration, header);
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.write(header).write(certificate).write(nextConfiguration);
  }
}
