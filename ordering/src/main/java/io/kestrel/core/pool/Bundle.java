package io.kestrel.core.pool;

import io.kestrel.core.admission.FairQuota;
import io.kestrel.core.verification.BundleAttestation;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.transfer.Request;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A bundle that this replica holds, with the attestations of the current epoch that cover it. */
final class Bundle {
  /** A correct voter attests a bundle again with other verdicts if its pool has changed. */
  private static final int MAX_RELAYED_COUNT_PER_VOTER = 2;

  final Hash digest;
  final List<Request> requests;

  /** The pool's entry of each request; null if the pool takes none, as for an unknown bank. */
  final @Nullable PendingRequest[] entries;

  /** Whose quota it uses. */
  final FairQuota.PeerOwner owner;

  final int memoryBytes;

  /** The newest attestation that each verifier has sent itself, by voter index. */
  private final SortedMap<Integer, Coverage> directByVoterIndex = new TreeMap<>();

  /** Verified attestations from proofs. A lying verifier's later message cannot replace them. */
  private final List<Coverage> relayed = new ArrayList<>(0);

  private final RelayedAttestationQuota relayedQuota;

  /** The requests that f + 1 voters have found valid, according to the kept attestations. */
  private BitSet attestedIndexes = new BitSet(0);

  /**
   * The requests that a proof has proved with attestations that are not kept. A leader proposes
   * them, and each voter verifies them. They never count against a leader.
   */
  private final BitSet unprovableIndexes = new BitSet(0);

  /** No entry before this index is in the pool. */
  private int firstOpenIndex;

  /** An attestation, whose signature is verified at most once, and only if it is passed on. */
  static final class Signed {
    final BundleAttestation attestation;
    boolean isVerified;

    Signed(BundleAttestation attestation, boolean isVerified) {
      this.attestation = attestation;
      this.isVerified = isVerified;
    }

    static List<Signed> wrapUnverified(List<BundleAttestation> attestations) {
      return attestations.stream()
          .map(attestation -> new Signed(attestation, /* isVerified= */ false))
          .toList();
    }

    int getVoterIndex() {
      return attestation.signature().voterIndex();
    }
  }

  /** The requests of this bundle that {@code source} attests. */
  record Coverage(Signed source, BitSet validIndexes) {}

  Bundle(
      Hash digest,
      List<Request> requests,
      FairQuota.PeerOwner owner,
      int memoryBytes,
      RelayedAttestationQuota relayedQuota) {
    this.relayedQuota = relayedQuota;
    this.digest = digest;
    this.requests = requests;
    this.entries = new @Nullable PendingRequest[requests.size()];
    this.owner = owner;
    this.memoryBytes = memoryBytes;
  }

  /** Takes from {@code findOrAdd} each entry that is missing, or that the pool has dropped. */
  void fillEntries(Function<Request, @Nullable PendingRequest> findOrAdd) {
    firstOpenIndex = 0;
    for (int index = 0; index < entries.length; index++) {
      PendingRequest entry = entries[index];
      if (entry == null || !(entry.isPooled() || entry.isCertified)) {
        entries[index] = findOrAdd.apply(requests.get(index));
      }
    }
  }

  /** Returns whether one of its requests is still in the pool. */
  boolean isOpen() {
    while (firstOpenIndex < entries.length && findPooledEntry(firstOpenIndex) == null) {
      firstOpenIndex++;
    }
    return firstOpenIndex < entries.length;
  }

  boolean isCertified() {
    for (PendingRequest entry : entries) {
      if (entry == null || !entry.isCertified) {
        return false;
      }
    }
    return true;
  }

  @Nullable PendingRequest findPooledEntry(int index) {
    PendingRequest entry = entries[index];
    return entry != null && entry.isPooled() ? entry : null;
  }

  /** Returns whether {@code condition} holds for one of its requests that are in the pool. */
  boolean hasEntry(Predicate<PendingRequest> condition) {
    for (int index = firstOpenIndex; index < entries.length; index++) {
      PendingRequest entry = findPooledEntry(index);
      if (entry != null && condition.test(entry)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the entries in the pool that this bundle's attestations prove. */
  List<PendingRequest> listAttestedEntries() {
    List<PendingRequest> attested = new ArrayList<>();
    for (int index = firstOpenIndex; index < entries.length; index++) {
      PendingRequest entry = findPooledEntry(index);
      if (entry != null && attestedIndexes.get(index)) {
        attested.add(entry);
      }
    }
    return attested;
  }

  /** Returns whether its attestations prove each of its requests that is in the pool. */
  boolean isAttested() {
    for (int index = attestedIndexes.nextClearBit(firstOpenIndex);
        index < entries.length;
        index = attestedIndexes.nextClearBit(index + 1)) {
      if (findPooledEntry(index) != null) {
        return false;
      }
    }
    return true;
  }

  /**
   * Replaces a verifier's attestation unless the new one attests less, so that a proposal needs
   * only its newest. Returns whether the new one attests more.
   */
  boolean addDirect(Coverage coverage) {
    int voterIndex = coverage.source().getVoterIndex();
    Coverage previous = directByVoterIndex.get(voterIndex);
    if (previous != null && !containsAll(coverage.validIndexes(), previous.validIndexes())) {
      return false;
    }
    directByVoterIndex.put(voterIndex, coverage);
    return previous == null || !previous.validIndexes().equals(coverage.validIndexes());
  }

  /**
   * Returns whether {@code coverage} attests a request that no attestation of its voter does, among
   * those that are kept and {@code added}.
   */
  boolean isExtendedBy(Coverage coverage, boolean countsDirect, List<Coverage> added) {
    int voterIndex = coverage.source().getVoterIndex();
    BitSet known = new BitSet();
    List<Coverage> others = countsDirect ? listCoverages() : new ArrayList<>(relayed);
    others.addAll(added);
    for (Coverage other : others) {
      if (other.source().getVoterIndex() == voterIndex) {
        known.or(other.validIndexes());
      }
    }
    return !containsAll(known, coverage.validIndexes().get(0, entries.length));
  }

  /**
   * Adds the verified attestations of a proof, and keeps those that fit their voter's limit and the
   * quota of {@code sender}. Returns whether it has kept all.
   */
  boolean addRelayed(List<Coverage> coverages, FairQuota.PeerOwner sender, int weakQuorumSize) {
    List<Coverage> verified = new ArrayList<>(relayed);
    verified.addAll(coverages);
    boolean areAllKept = true;
    for (Coverage coverage : coverages) {
      areAllKept &= tryKeepRelayed(coverage, sender);
    }
    if (!areAllKept) {
      unprovableIndexes.or(computeAttestedIndexes(verified, weakQuorumSize));
    }
    return areAllKept;
  }

  /** At its voter's limit, {@code coverage} replaces one that attests no other pooled request. */
  private boolean tryKeepRelayed(Coverage coverage, FairQuota.PeerOwner sender) {
    int voterIndex = coverage.source().getVoterIndex();
    List<Coverage> kept =
        relayed.stream().filter(other -> other.source().getVoterIndex() == voterIndex).toList();
    Coverage replaced = null;
    if (kept.size() == MAX_RELAYED_COUNT_PER_VOTER) {
      replaced =
          kept.stream().filter(other -> isSupersededBy(other, coverage)).findFirst().orElse(null);
      if (replaced == null) {
        return false;
      }
    }
    if (!relayedQuota.tryRetain(coverage.source(), sender)) {
      return false;
    }
    if (replaced != null) {
      relayed.remove(replaced);
      relayedQuota.releaseReference(replaced.source());
    }
    relayed.add(coverage);
    return true;
  }

  private boolean isSupersededBy(Coverage previous, Coverage next) {
    return previous.validIndexes().get(0, entries.length).stream()
        .allMatch(index -> next.validIndexes().get(index) || findPooledEntry(index) == null);
  }

  void removeDirect(int voterIndex) {
    directByVoterIndex.remove(voterIndex);
  }

  /** Keeps the attestations: a proof of a removed bundle can still be scheduled. */
  void releaseRelayedQuota() {
    relayed.forEach(coverage -> relayedQuota.releaseReference(coverage.source()));
  }

  void clearAttestations() {
    directByVoterIndex.clear();
    releaseRelayedQuota();
    relayed.clear();
    unprovableIndexes.clear();
  }

  /** Recounts the attestations, and returns whether the attested requests have changed. */
  boolean updateAttestedIndexes(int weakQuorumSize) {
    BitSet previous = attestedIndexes;
    attestedIndexes = computeAttestedIndexes(listCoverages(), weakQuorumSize);
    return !previous.equals(attestedIndexes);
  }

  /** Returns whether f + 1 voters have found a request valid, even if no proof of that is kept. */
  boolean isAttested(int index) {
    return attestedIndexes.get(index) || unprovableIndexes.get(index);
  }

  /** Returns attestations that prove all attested requests: f + 1, unless the verdicts differ. */
  List<Signed> selectProof(int weakQuorumSize) {
    if (attestedIndexes.isEmpty()) {
      return List.of();
    }
    List<Coverage> coverages = listCoverages();
    List<Coverage> first = coverages.subList(0, weakQuorumSize);
    boolean isEnough = computeAttestedIndexes(first, weakQuorumSize).equals(attestedIndexes);
    return (isEnough ? first : coverages).stream().map(Coverage::source).toList();
  }

  private List<Coverage> listCoverages() {
    List<Coverage> coverages = new ArrayList<>(relayed);
    coverages.addAll(directByVoterIndex.values());
    return coverages;
  }

  static BitSet computeAttestedIndexes(List<Coverage> coverages, int weakQuorumSize) {
    if (coverages.size() < weakQuorumSize) {
      return new BitSet(0);
    }
    Map<Integer, BitSet> validByVoterIndex = new TreeMap<>();
    for (Coverage coverage : coverages) {
      validByVoterIndex
          .computeIfAbsent(coverage.source().getVoterIndex(), _ -> new BitSet())
          .or(coverage.validIndexes());
    }
    int[] counts = new int[BundleAttestation.MAX_REQUEST_COUNT];
    BitSet attested = new BitSet();
    for (BitSet valid : validByVoterIndex.values()) {
      for (int index = valid.nextSetBit(0); index >= 0; index = valid.nextSetBit(index + 1)) {
        if (++counts[index] == weakQuorumSize) {
          attested.set(index);
        }
      }
    }
    return attested;
  }

  private static boolean containsAll(BitSet set, BitSet subset) {
    BitSet missing = (BitSet) subset.clone();
    missing.andNot(set);
    return missing.isEmpty();
  }
}
