package io.kestrel.protocol.merkle;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Hash;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The hashes of an inclusion, range or consistency proof (RFC 9162, sections 2.1.3 and 2.1.4).
 *
 * <p>A range proof covers consecutive entries. It lists the roots of the maximal subtrees outside
 * the range; a subtree's hashes precede the hash of its sibling. For one entry, it is the RFC's
 * inclusion proof.
 *
 * <p>The create methods throw {@link MissingNodeException} if the source lacks a node. The verify
 * methods accept untrusted arguments and fail only with a {@code VerificationException}.
 */
public record MerkleProof(List<Hash> hashes) implements Encodable {
  public static final MerkleProof EMPTY = new MerkleProof(List.of());

  /** A range proof has at most two hashes per level. */
  public static final int MAX_HASH_COUNT = 2 * Long.SIZE;

  public MerkleProof {
    hashes = List.copyOf(hashes);
  }

  public static MerkleProof decode(ByteReader reader) {
    return new MerkleProof(reader.readList(MAX_HASH_COUNT, Hash::decode));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeList(hashes);
  }

  /** Proves {@code entryCount} entries from {@code firstIndex} in the tree of {@code treeSize}. */
  public static MerkleProof createRangeProof(
      MerkleNodeSource source, long firstIndex, int entryCount, long treeSize) {
    return createRangeProof(source, firstIndex, entryCount, treeSize, new ParentHashCache());
  }

  /** Does the same for one of several proofs that share {@code parents}. */
  public static MerkleProof createRangeProof(
      MerkleNodeSource source,
      long firstIndex,
      int entryCount,
      long treeSize,
      ParentHashCache parents) {
    return new MerkleProof(
        new ProofBuilder(source, parents).buildRange(firstIndex, entryCount, treeSize));
  }

  /**
   * Proves that the tree of {@code oldSize}, at least 1, is a prefix of that of {@code newSize}.
   */
  public static MerkleProof createConsistencyProof(
      MerkleNodeSource source, long oldSize, long newSize) {
    return new MerkleProof(
        new ProofBuilder(source, new ParentHashCache()).buildConsistency(oldSize, newSize));
  }

  /** Verifies that the tree holds {@code entries}, at least one, from {@code firstIndex}. */
  public void verifyRange(TreeHead tree, long firstIndex, List<byte[]> entries) {
    verifyRange(tree, firstIndex, entries, new ParentHashCache());
  }

  /** Does the same for one of several proofs that share {@code parents}. */
  public void verifyRange(
      TreeHead tree, long firstIndex, List<byte[]> entries, ParentHashCache parents) {
    List<Hash> leafHashes = new ArrayList<>(entries.size());
    entries.forEach(entry -> leafHashes.add(MerkleHashes.hashLeaf(entry)));
    new ProofVerifier(hashes, parents).verifyRange(tree, firstIndex, leafHashes);
  }

  /** Verifies a range whose perfect subtrees the caller has hashed into {@code rangeNodes}. */
  public void verifyRange(
      TreeHead tree, long firstIndex, int entryCount, MerkleNodeSource rangeNodes) {
    new ProofVerifier(hashes).verifyRange(tree, firstIndex, entryCount, rangeNodes);
  }

  /**
   * Visits the perfect subtrees outside the range, as this range proof claims them. They are proved
   * once {@code verifyRange} accepts the range.
   */
  public void forEachOuterNode(
      long treeSize, long firstIndex, int entryCount, MerkleFrontier.NodeVisitor visitor) {
    new ProofVerifier(hashes).forEachOuterNode(treeSize, firstIndex, entryCount, visitor);
  }

  /**
   * Returns this range proof of {@code oldSize} as an unverified one of {@code newSize}. {@code
   * source} supplies the nodes that this proof does not list.
   */
  public MerkleProof extendRangeProof(
      MerkleNodeSource source, long firstIndex, int entryCount, long oldSize, long newSize) {
    record NodeId(int level, long index) {}
    Map<NodeId, Hash> nodes = new HashMap<>();
    forEachOuterNode(
        oldSize,
        firstIndex,
        entryCount,
        (level, index, hash) -> nodes.put(new NodeId(level, index), hash));
    return createRangeProof(
        (level, index) ->
            nodes.computeIfAbsent(new NodeId(level, index), id -> source.getNode(level, index)),
        firstIndex,
        entryCount,
        newSize);
  }

  public void verifyInclusion(TreeHead tree, long index, Hash leafHash) {
    new ProofVerifier(hashes).verifyRange(tree, index, List.of(leafHash));
  }

  /** Verifies that {@code oldTree}, which must not be empty, is a prefix of {@code newTree}. */
  public void verifyConsistency(TreeHead oldTree, TreeHead newTree) {
    new ProofVerifier(hashes).verifyConsistency(oldTree, newTree);
  }
}
