package io.kestrel.storage;

import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.ConfigurationProof;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.membership.Configuration;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Follows the configuration proofs that any of several data directories or backups holds. */
public final class StoredConfigurations {
  private final SigningContext signing;
  private final List<Path> directories;

  /** The configurations that earlier calls reached, by their cluster's first one and by epoch. */
  private final Map<Configuration, NavigableMap<Long, Configuration>> reached = new HashMap<>();

  public StoredConfigurations(SigningContext signing, List<Path> directories) {
    this.signing = signing;
    this.directories = directories;
  }

  /**
   * Returns the verified configuration of {@code epoch}, or the last one before a missing proof.
   *
   * @param proofs further unverified proofs of the cluster, in order
   * @throws VerificationException if one of {@code proofs} is needed and invalid
   */
  public Configuration followProofs(
      Configuration first, long epoch, List<ConfigurationProof> proofs) {
    NavigableMap<Long, Configuration> byEpoch =
        reached.computeIfAbsent(first, _ -> new TreeMap<>());
    Configuration current =
        Objects.requireNonNullElse(byEpoch.floorEntry(epoch), Map.entry(0L, first)).getValue();
    for (long previousEpoch = -1; previousEpoch < current.epoch(); ) {
      previousEpoch = current.epoch();
      for (ConfigurationProof proof : proofs) {
        if (current.epoch() < epoch && proof.header().epoch() == current.epoch()) {
          proof.verify(signing, current);
          current = proof.nextConfiguration();
        }
      }
      for (Path directory : directories) {
        current = current.epoch() < epoch ? followDirectory(directory, current, epoch) : current;
      }
    }
    byEpoch.put(current.epoch(), current);
    return current;
  }

  private Configuration followDirectory(Path directory, Configuration start, long epoch) {
    try (ProofFileReader reader =
        new ProofFileReader(
            RecoverySource.openSubdirectory(directory, DirectoryStorage.PROOFS_DIRECTORY),
            /* readsAllProofs= */ true,
            Long.MAX_VALUE)) {
      return new BackupProofs(reader, signing).followProofs(start, epoch, _ -> {});
    } catch (DecodeException | VerificationException | UncheckedIOException _) {
      // Another directory may have intact proofs.
      return start;
    }
  }
}
