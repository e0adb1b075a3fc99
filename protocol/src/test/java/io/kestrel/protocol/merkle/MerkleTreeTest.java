package io.kestrel.protocol.merkle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.Sha256;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MerkleTreeTest {
  private static final int MAX_SIZE = 35;

  static IntStream listSizes() {
    return IntStream.rangeClosed(1, MAX_SIZE);
  }

  @Test
  void frontierMatchesReferenceAcrossEncodingAndCopying() {
    ReferenceTree reference = ReferenceTree.create(130);
    MerkleFrontier frontier = new MerkleFrontier();
    for (byte[] entry : reference.entries()) {
      TreeHead expected = reference.getSubtree(0, frontier.getSize()).getTreeHead();
      assertThat(frontier.getTreeHead()).isEqualTo(expected);
      assertThat(reference.computeRoot(frontier.getSize())).isEqualTo(expected.root());

      MerkleFrontier copy = frontier.copy();
      frontier.append(
          entry,
          0,
          entry.length,
          (level, index, buffer, offset) ->
              assertThat(Hash.copyFrom(buffer, offset)).isEqualTo(reference.getNode(level, index)));
      assertThat(copy.getTreeHead()).isEqualTo(expected);
      frontier = ByteReader.decode(frontier.toBytes(), MerkleFrontier::decode);
    }
  }

  @Test
  void hashesLeavesOfEveryLengthWithTheirPrefix() {
    for (int length = 0; length <= 1_100; length++) {
      byte[] entry = new byte[length];
      new Random(length).nextBytes(entry);
      MessageDigest digest = Sha256.createDigest();
      digest.update((byte) 0);
      assertThat(MerkleHashes.hashLeaf(entry).toBytes()).isEqualTo(digest.digest(entry));
    }
  }

  @ParameterizedTest
  @MethodSource("listSizes")
  void proofsEqualThoseOfTheRfc(int size) {
    ReferenceTree tree = ReferenceTree.create(size);
    for (int index = 0; index < size; index++) {
      assertThat(MerkleProof.createRangeProof(tree, index, 1, size).hashes())
          .isEqualTo(tree.computePath(index));

      MerkleProof proof = MerkleProof.createConsistencyProof(tree, index + 1, size);
      assertThat(proof.hashes()).isEqualTo(tree.computeSubproof(index + 1, true));
      TreeHead oldTree = tree.getSubtree(0, index + 1).getTreeHead();
      proof.verifyConsistency(oldTree, tree.getTreeHead());
      assertRejected(
          () ->
              proof.verifyConsistency(new TreeHead(oldTree.size(), Hash.ZERO), tree.getTreeHead()));
      listAlterations(proof)
          .forEach(
              altered ->
                  assertRejected(() -> altered.verifyConsistency(oldTree, tree.getTreeHead())));
    }
  }

  @ParameterizedTest
  @MethodSource("listSizes")
  void rangeProofHoldsOnlyForItsEntriesAndPosition(int size) {
    ReferenceTree tree = ReferenceTree.create(size);
    for (int start = 0; start < size; start++) {
      for (int end = start + 1; end <= size; end++) {
        checkRangeProof(tree, start, end);
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listSizes")
  void sharedParentCacheChangesNoProofAndAcceptsNoAlteredOne(int size) {
    ReferenceTree tree = ReferenceTree.create(size);
    TreeHead head = tree.getTreeHead();
    ParentHashCache parents = new ParentHashCache();
    for (int index = 0; index < size; index++) {
      long position = index;
      List<byte[]> entry = tree.entries().subList(index, index + 1);
      MerkleProof proof = MerkleProof.createRangeProof(tree, index, 1, size, parents);
      assertThat(proof.hashes()).isEqualTo(tree.computePath(index));

      proof.verifyRange(head, position, entry, parents);
      assertRejected(() -> proof.verifyRange(head, position, List.of(new byte[0]), parents));
      listAlterations(proof)
          .forEach(
              altered -> {
                proof.verifyRange(head, position, entry, parents);
                assertRejected(() -> altered.verifyRange(head, position, entry, parents));
              });
    }
  }

  @Property
  void rejectsArbitraryIndexesAndSizesWithoutOtherExceptions(
      @ForAll long index, @ForAll long size, @ForAll @IntRange(max = 70) int hashCount) {
    MerkleProof proof = new MerkleProof(Stream.generate(() -> Hash.ZERO).limit(hashCount).toList());
    TreeHead tree = new TreeHead(size, MerkleHashes.EMPTY_ROOT);

    assertRejected(() -> proof.verifyRange(tree, index, List.of(new byte[1], new byte[2])));
    assertRejected(() -> proof.verifyRange(tree, index, List.of()));
    assertRejected(() -> proof.verifyConsistency(new TreeHead(index, Hash.ZERO), tree));
  }

  private static void checkRangeProof(ReferenceTree tree, int start, int end) {
    TreeHead head = tree.getTreeHead();
    List<byte[]> entries = tree.entries().subList(start, end);
    MerkleProof proof = MerkleProof.createRangeProof(tree, start, entries.size(), head.size());

    ByteReader.decode(proof.toBytes(), MerkleProof::decode).verifyRange(head, start, entries);

    List<byte[]> alteredEntries = new ArrayList<>(entries);
    alteredEntries.set(entries.size() / 2, new byte[0]);
    assertRejected(() -> proof.verifyRange(head, start, alteredEntries));
    assertRejected(() -> proof.verifyRange(head, start + 1, entries));
    assertRejected(() -> proof.verifyRange(head, start, entries.subList(0, entries.size() - 1)));
    listAlterations(proof)
        .forEach(altered -> assertRejected(() -> altered.verifyRange(head, start, entries)));
  }

  /** Returns the proof with a hash appended, with its last hash removed, and with it replaced. */
  private static List<MerkleProof> listAlterations(MerkleProof proof) {
    List<Hash> hashes = new ArrayList<>(proof.hashes());
    hashes.add(Hash.ZERO);
    List<MerkleProof> alterations = new ArrayList<>(List.of(new MerkleProof(hashes)));
    if (hashes.size() > 1) {
      hashes.remove(hashes.size() - 2);
      alterations.add(new MerkleProof(hashes));
      alterations.add(new MerkleProof(hashes.subList(0, hashes.size() - 1)));
    }
    return alterations;
  }

  private static void assertRejected(Runnable verification) {
    assertThatThrownBy(verification::run).isInstanceOf(VerificationException.class);
  }
}
