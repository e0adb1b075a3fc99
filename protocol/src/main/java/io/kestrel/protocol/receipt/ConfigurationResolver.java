package io.kestrel.protocol.receipt;

import io.kestrel.protocol.batch.ConfigurationProof;
import io.kestrel.protocol.membership.Configuration;
import java.util.List;

/** Finds the verified configuration that a receipt file needs. */
@FunctionalInterface
public interface ConfigurationResolver {
  /**
   * Returns the configuration of {@code epoch}, or throws a {@code VerificationException}.
   *
   * @param first the cluster's verified first configuration
   * @param proofs the file's unverified proofs, of which a compact file has none
   */
  Configuration resolveConfiguration(
      Configuration first, long epoch, List<ConfigurationProof> proofs);
}
