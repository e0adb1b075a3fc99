package io.kestrel.core.store;

import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.ConfigurationProof;
import io.kestrel.protocol.receipt.AdditionStatement;
import io.kestrel.protocol.receipt.Certified;
import io.kestrel.protocol.receipt.ProvenRange;
import java.util.List;

/** Every configuration proof of every cluster, kept permanently. Thread-safe. */
public interface ConfigurationProofStore {
  /**
   * Stores a verified proof, unless its epoch has one. Does not wait for the disk.
   *
   * @throws VerificationException if the stored proof ends the epoch differently
   */
  void add(ConfigurationProof proof);

  /** Like {@link #add}, but supersedes a conflicting proof, and returns whether there was one. */
  boolean addOrReplace(ConfigurationProof proof);

  /** Returns the consecutive stored proofs that end {@code firstEpoch} and the epochs after it. */
  List<ConfigurationProof> read(int clusterId, long firstEpoch, int maxCount);

  /** Returns the first epoch, from {@code firstEpoch} on, whose proof is not stored. */
  long findFirstMissingEpoch(int clusterId, long firstEpoch);

  /** Returns how many reads have found a damaged proof, which counts as missing from then on. */
  long getDamageCount();

  /** Stores a verified proof of a cluster's addition durably. Blocks. */
  void addAdditionProof(Certified<AdditionStatement> proof);

  /** Returns the stored proofs of additions, up to the first damaged one. Blocks. */
  List<Certified<AdditionStatement>> readAdditionProofs();

  /** Stores a verified topology entry, whose proof ends with its segment, durably. Blocks. */
  void addTopologyEntry(ProvenRange range);

  /** Returns the stored topology entries, oldest first, up to the first damaged one. Blocks. */
  List<ProvenRange> readTopologyEntries();

  /** Makes all earlier additions durable. Blocks; called by a worker. */
  void flush();
}
