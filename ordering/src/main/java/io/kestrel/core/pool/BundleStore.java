package io.kestrel.core.pool;

import io.kestrel.core.admission.FairQuota;
import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.pool.Bundle.Coverage;
import io.kestrel.core.pool.Bundle.Signed;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.MemoryBudget;
import io.kestrel.core.verification.BundleAttestation;
import io.kestrel.core.verification.BundleAttestation.Verdicts;
import io.kestrel.core.verification.BundleProof;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.protocol.transfer.Request;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The bundles that have a request in the pool, and their attestations. It marks a request as
 * attested while f + 1 voters of the current epoch have found it valid.
 *
 * <p>The link authenticates an attestation that comes from its verifier. Its signature matters only
 * to third parties, so it is verified when a proof is built: at most once per verifier and batch.
 */
final class BundleStore {
  /** One receiver alone can use a third, and each of 13 receivers a fifteenth. */
  private static final int MAX_MEMORY_BYTES = 48 << 20;

  private static final int MAX_CERTIFIED_DIGEST_COUNT = 2_048;
  private static final int BUNDLE_OVERHEAD_BYTES = 4 << 10;
  private static final int REQUEST_OVERHEAD_BYTES = 250;
  private static final int KEY_OVERHEAD_BYTES = 50;

  private final SigningContext signing;
  private final ChainStore chains;
  private final Diagnostics diagnostics;
  private final Consumer<PendingRequest> onRequestAttested;
  private final Map<Hash, Bundle> bundlesByDigest = new LinkedHashMap<>();
  private final FairQuota quota;
  private final RelayedAttestationQuota relayedQuota;

  /** The newest bundles whose requests are all certified. A late proof must not fetch them. */
  private final SequencedSet<Hash> certifiedDigests = new LinkedHashSet<>();

  /** An attestation can overtake its bundle, which comes from another replica. */
  private final Map<Integer, Signed> newestByVoterIndex = new TreeMap<>();

  /** The voters that have sent an attestation with an invalid signature in this epoch. */
  private final BitSet lyingVoterIndexes = new BitSet();

  private Consumer<Bundle> attestationListener = _ -> {};

  BundleStore(
      SigningContext signing,
      ChainStore chains,
      Environment environment,
      Consumer<PendingRequest> onRequestAttested) {
    this.signing = signing;
    this.chains = chains;
    this.diagnostics = environment.diagnostics();
    MemoryBudget budget = new MemoryBudget(environment.workers().getMaxHeapBytes());
    this.quota = new FairQuota(budget.scaleLimit(MAX_MEMORY_BYTES), 2);
    this.relayedQuota = new RelayedAttestationQuota(budget);
    this.onRequestAttested = onRequestAttested;
  }

  /** Sets the listener for each bundle whose attested requests have changed. */
  void setAttestationListener(Consumer<Bundle> listener) {
    attestationListener = listener;
  }

  /** Returns the configuration of the next batch; null until the own cluster has a chain. */
  @Nullable Configuration findConfiguration() {
    Chain chain = chains.findOwnChain();
    return chain == null ? null : chain.getConfiguration();
  }

  @Nullable Bundle findBundle(Hash digest) {
    return bundlesByDigest.get(digest);
  }

  boolean isRecentlyCertified(Hash digest) {
    return certifiedDigests.contains(digest);
  }

  int getMemoryBytes() {
    return quota.getTotalUsage() + relayedQuota.getMemoryBytes();
  }

  boolean isFull() {
    return quota.isFull();
  }

  boolean isExhaustedBy(PublicKey receiver) {
    return quota.isExhaustedBy(new FairQuota.PeerOwner(receiver));
  }

  /** Returns the bundle with {@code digest}, which is added beyond the quota if it is new. */
  Bundle findOrAddBundle(Hash digest, List<Request> requests, PublicKey sender) {
    Bundle bundle = bundlesByDigest.get(digest);
    if (bundle == null) {
      int memoryBytes = BUNDLE_OVERHEAD_BYTES;
      for (Request request : requests) {
        memoryBytes +=
            REQUEST_OVERHEAD_BYTES
                + request.getSizeBytes()
                + KEY_OVERHEAD_BYTES * request.getKeyCount();
      }
      bundle =
          new Bundle(digest, requests, new FairQuota.PeerOwner(sender), memoryBytes, relayedQuota);
      bundlesByDigest.put(digest, bundle);
      quota.addUsage(bundle.owner, memoryBytes);
      addEarlyAttestations(bundle);
    }
    return bundle;
  }

  private void addEarlyAttestations(Bundle bundle) {
    for (Signed signed : newestByVoterIndex.values()) {
      // An early verdict is one of the last, since an attestation lists the oldest bundle first.
      for (Verdicts verdicts : signed.attestation.bundles().reversed()) {
        if (verdicts.digest().equals(bundle.digest)) {
          bundle.addDirect(new Coverage(signed, verdicts.validIndexes()));
          break;
        }
      }
    }
  }

  /** Adds the missing entries of {@code bundle}, and marks those that are attested already. */
  void fillEntries(Bundle bundle, Function<Request, @Nullable PendingRequest> findOrAdd) {
    bundle.fillEntries(findOrAdd);
    recountAttestations(bundle, /* hasNewEntries= */ true);
  }

  /** Marks the entries that the caller has put into {@code bundle}. */
  void onEntriesReplaced(Bundle bundle) {
    fillEntries(bundle, _ -> null);
  }

  void removeFinishedBundles() {
    for (Iterator<Bundle> iterator = bundlesByDigest.values().iterator(); iterator.hasNext(); ) {
      Bundle bundle = iterator.next();
      if (!bundle.isOpen()) {
        iterator.remove();
        bundle.releaseRelayedQuota();
        quota.addUsage(bundle.owner, -bundle.memoryBytes);
        if (bundle.isCertified()
            && certifiedDigests.add(bundle.digest)
            && certifiedDigests.size() > MAX_CERTIFIED_DIGEST_COUNT) {
          certifiedDigests.removeFirst();
        }
      }
    }
  }

  /** Adds an attestation that {@code verifier} has sent itself. Returns whether it counts. */
  boolean addDirectAttestation(PublicKey verifier, Signed signed) {
    Configuration configuration = findConfiguration();
    if (configuration == null
        || signed.attestation.epoch() != configuration.epoch()
        || configuration.findVoterIndex(verifier) != signed.getVoterIndex()
        || lyingVoterIndexes.get(signed.getVoterIndex())) {
      return false;
    }
    newestByVoterIndex.put(signed.getVoterIndex(), signed);
    for (Verdicts verdicts : signed.attestation.bundles()) {
      Bundle bundle = bundlesByDigest.get(verdicts.digest());
      if (bundle != null && bundle.addDirect(new Coverage(signed, verdicts.validIndexes()))) {
        recountAttestations(bundle, /* hasNewEntries= */ false);
      }
    }
    return true;
  }

  /**
   * Adds the attestations of a proof to {@code bundles}.
   *
   * @param countsDirect whether to skip an attestation if its verifier has sent an equivalent one
   * @param onVerification runs before each signature is verified
   * @throws VerificationException if an attestation of the current epoch has an invalid signature
   */
  void addRelayedAttestations(
      PublicKey sender,
      List<BundleAttestation> attestations,
      List<Bundle> bundles,
      boolean countsDirect,
      Runnable onVerification) {
    if (bundles.isEmpty()) {
      return;
    }
    Map<Hash, List<Coverage>> addedByDigest = new HashMap<>();
    bundles.forEach(bundle -> addedByDigest.put(bundle.digest, new ArrayList<>()));
    forEachVerifiedCoverage(
        Signed.wrapUnverified(attestations),
        (digest, coverage) -> {
          Bundle bundle = bundlesByDigest.get(digest);
          List<Coverage> added = addedByDigest.get(digest);
          return bundle != null
              && added != null
              && bundle.isExtendedBy(coverage, countsDirect, added);
        },
        onVerification,
        (digest, coverage) -> Objects.requireNonNull(addedByDigest.get(digest)).add(coverage));
    for (Bundle bundle : bundles) {
      List<Coverage> added = Objects.requireNonNull(addedByDigest.get(bundle.digest));
      boolean areAllKept =
          bundle.addRelayed(added, new FairQuota.PeerOwner(sender), getWeakQuorumSize());
      recountAttestations(bundle, /* hasNewEntries= */ !areAllKept);
    }
  }

  /**
   * Returns the requests that {@code attestations} prove in a bundle that is not held.
   *
   * @throws VerificationException if an attestation of the current epoch has an invalid signature
   */
  BitSet computeProvenIndexes(List<Signed> attestations, Hash digest, Runnable onVerification) {
    List<Coverage> coverages = new ArrayList<>();
    forEachVerifiedCoverage(
        attestations,
        (coveredDigest, _) -> coveredDigest.equals(digest),
        onVerification,
        (_, coverage) -> coverages.add(coverage));
    return Bundle.computeAttestedIndexes(coverages, getWeakQuorumSize());
  }

  private void forEachVerifiedCoverage(
      List<Signed> attestations,
      BiPredicate<Hash, Coverage> isNeeded,
      Runnable onVerification,
      BiConsumer<Hash, Coverage> visitor) {
    Configuration configuration = findConfiguration();
    for (Signed signed : attestations) {
      if (configuration == null || configuration.epoch() != signed.attestation.epoch()) {
        continue;
      }
      for (Verdicts verdicts : signed.attestation.bundles()) {
        Coverage coverage = new Coverage(signed, verdicts.validIndexes());
        if (isNeeded.test(verdicts.digest(), coverage)) {
          if (!signed.isVerified) {
            onVerification.run();
          }
          if (!verifySignature(signed, configuration)) {
            throw new VerificationException(
                "the attestation of voterIndex=%d has an invalid signature"
                    .formatted(signed.getVoterIndex()));
          }
          visitor.accept(verdicts.digest(), coverage);
        }
      }
    }
  }

  /** Returns whether {@link #createProof} would omit no attestation of {@code bundles}. */
  boolean fitsOneProof(Collection<Bundle> bundles) {
    return selectAttestations(bundles).size() <= BundleProof.MAX_ATTESTATION_COUNT;
  }

  /** Verifies what proofs of all bundles would hold, and unmarks what a liar has attested. */
  void verifyProofs() {
    verifyProofs(bundlesByDigest.values());
  }

  void verifyProofs(Collection<Bundle> bundles) {
    Configuration configuration = findConfiguration();
    while (configuration != null) {
      Optional<Signed> invalid =
          selectAttestations(bundles).stream()
              .filter(signed -> !verifySignature(signed, configuration))
              .findFirst();
      if (invalid.isEmpty()) {
        return;
      }
      excludeVoter(invalid.get().getVoterIndex());
    }
  }

  /** Returns a proof of the attested requests of {@code bundles}; see {@link #verifyProofs}. */
  BundleProof createProof(
      BundleProof.Purpose purpose, Hash headerHash, Collection<Bundle> bundles) {
    return new BundleProof(
        purpose,
        headerHash,
        bundles.stream().map(bundle -> bundle.digest).limit(BundleProof.MAX_DIGEST_COUNT).toList(),
        selectAttestations(bundles).stream()
            .map(signed -> signed.attestation)
            .limit(BundleProof.MAX_ATTESTATION_COUNT)
            .toList());
  }

  /** Voids all attestations: more than f of an ended epoch's voters may lie. */
  void onEpochChanged() {
    newestByVoterIndex.clear();
    lyingVoterIndexes.clear();
    bundlesByDigest.values().forEach(Bundle::clearAttestations);
    recountAllAttestations();
  }

  private Set<Signed> selectAttestations(Collection<Bundle> bundles) {
    Set<Signed> selected = new LinkedHashSet<>();
    bundles.forEach(bundle -> selected.addAll(bundle.selectProof(getWeakQuorumSize())));
    return selected;
  }

  private boolean verifySignature(Signed signed, Configuration configuration) {
    signed.isVerified = signed.isVerified || signed.attestation.isValid(signing, configuration);
    return signed.isVerified;
  }

  private void excludeVoter(int voterIndex) {
    diagnostics.recordRejection(
        "invalid_peer_message",
        "the attestation of voterIndex=%d has an invalid signature",
        voterIndex);
    lyingVoterIndexes.set(voterIndex);
    newestByVoterIndex.remove(voterIndex);
    bundlesByDigest.values().forEach(bundle -> bundle.removeDirect(voterIndex));
    recountAllAttestations();
  }

  /** The second pass marks the requests that the first has unmarked and another bundle proves. */
  private void recountAllAttestations() {
    for (int pass = 0; pass < 2; pass++) {
      bundlesByDigest
          .values()
          .forEach(bundle -> recountAttestations(bundle, /* hasNewEntries= */ true));
    }
  }

  private void recountAttestations(Bundle bundle, boolean hasNewEntries) {
    boolean hasChanged = bundle.updateAttestedIndexes(getWeakQuorumSize());
    if (!hasChanged && !hasNewEntries) {
      return;
    }
    for (int index = 0; index < bundle.entries.length; index++) {
      PendingRequest entry = bundle.findPooledEntry(index);
      if (entry == null) {
        continue;
      }
      if (entry.attestedBundle == null && bundle.isAttested(index)) {
        entry.attestedBundle = bundle;
        onRequestAttested.accept(entry);
        hasChanged = true;
      } else if (bundle.equals(entry.attestedBundle) && !bundle.isAttested(index)) {
        entry.attestedBundle = null;
      }
    }
    if (hasChanged) {
      attestationListener.accept(bundle);
    }
  }

  private int getWeakQuorumSize() {
    Configuration configuration = findConfiguration();
    return configuration == null ? Integer.MAX_VALUE : configuration.getWeakQuorumSize();
  }
}
