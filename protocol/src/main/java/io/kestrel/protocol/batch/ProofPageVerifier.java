package io.kestrel.protocol.batch;

import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.membership.Configuration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Verifies a page of consecutive configuration proofs. Each proof is checked against the
 * configuration that the previous one carries, so slices of a page are independent; the page is
 * valid only if all of them are. Thread-safe.
 *
 * @param <T> the form in which the caller holds a proof
 */
public final class ProofPageVerifier<T> {
  /** The proofs of one task: about 5 ms of signature checks. */
  public static final int SLICE_SIZE = 8;

  private final SigningContext signing;
  private final Function<T, ConfigurationProof> decoder;

  /** Creates a verifier whose {@code decoder} runs on the threads that verify. */
  public ProofPageVerifier(SigningContext signing, Function<T, ConfigurationProof> decoder) {
    this.signing = signing;
    this.decoder = decoder;
  }

  /** Returns the last configuration, or throws DecodeException or VerificationException. */
  public Configuration verifySequentially(List<T> proofs, Configuration first) {
    return ConfigurationProof.verifyChain(signing, first, proofs.stream().map(decoder).toList());
  }

  /**
   * Returns one task per slice, to be run in any order. The last one's result is the page's last
   * configuration, and may be trusted only after every task has returned without an exception.
   */
  public List<Supplier<Configuration>> createTasks(List<T> proofs, Configuration first) {
    List<Supplier<Configuration>> tasks = new ArrayList<>();
    for (int index = 0; index < proofs.size(); index += SLICE_SIZE) {
      int start = index;
      List<T> slice = proofs.subList(start, Math.min(start + SLICE_SIZE, proofs.size()));
      tasks.add(
          () ->
              verifySequentially(
                  slice,
                  start == 0 ? first : decoder.apply(proofs.get(start - 1)).nextConfiguration()));
    }
    return tasks;
  }
}
