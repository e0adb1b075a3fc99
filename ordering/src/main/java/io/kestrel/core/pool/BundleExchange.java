package io.kestrel.core.pool;

import io.kestrel.core.admission.FairQuota;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.verification.BundleAttestation;
import io.kestrel.core.verification.RequestChecker;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.transfer.Request;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Connects the roles that a voter has for bundles, and passes the cluster's events to them. */
final class BundleExchange {
  final BundleStore store;
  final BundleAttester attester;
  final ProofExchange proofs;
  final BundleSender sender;
  final LeaderProgress progress;

  private final BundleContext context;
  private final RequestChecker<PendingRequest> checker;
  private final Host host;
  private long epoch = -1;

  /** The pool, as the bundles see it. */
  interface Host {
    /**
     * Returns the entry of a bundle's request, or null if the pool does not take it.
     *
     * @param payer is charged if the check of a new entry is wasted
     */
    @Nullable PendingRequest findOrAddHeld(Request request, FairQuota.@Nullable PeerOwner payer);

    /** Makes this leader the receiver of a request that a proof of {@code peer} has proved. */
    void addProvenRequest(Request request, FairQuota.PeerOwner peer);

    /** Returns whether a correct leader would propose {@code pending} now. */
    boolean isLeaderDelaying(PendingRequest pending);

    /** Reports that a batch or a vote may have become possible. */
    void onChanged();
  }

  BundleExchange(
      BundleContext context, ChainStore chains, RequestChecker<PendingRequest> checker, Host host) {
    this.context = context;
    this.checker = checker;
    this.host = host;
    store =
        new BundleStore(context.signing(), chains, context.environment(), checker::resumeAttested);
    attester = new BundleAttester(context, store);
    proofs =
        new ProofExchange(
            context,
            store,
            bundle -> store.fillEntries(bundle, request -> host.findOrAddHeld(request, null)));
    progress = new LeaderProgress(context);
    sender = new BundleSender(context, store, attester, proofs, progress, host::isLeaderDelaying);
    store.setAttestationListener(
        bundle -> {
          sender.onBundleAttested(bundle);
          host.onChanged();
        });
    checker.addListener(_ -> attester.onVerdicts());
    updateEpoch();
  }

  /** Takes a bundle that {@code peer} has sent to every voter, or that was fetched from it. */
  void onBundle(PublicKey peer, RequestBundle received, Hash digest, boolean isOverBudget) {
    if (received.requests().size() > BundleAttestation.MAX_REQUEST_COUNT) {
      throw new VerificationException(
          "requestCount=%d, expected at most %d"
              .formatted(received.requests().size(), BundleAttestation.MAX_REQUEST_COUNT));
    }
    boolean isFetched = !received.verify() && proofs.isFetching(peer, digest);
    boolean isOverQuota = store.isExhaustedBy(peer) && store.findBundle(digest) == null;
    if (isFetched
        ? isOverQuota && !admitFetchedBundle(peer, received, digest)
        : isOverBudget || isOverQuota) {
      context.environment().diagnostics().countEvent("peer_bundle_over_budget");
      return;
    }
    Bundle bundle = store.findOrAddBundle(digest, received.requests(), peer);
    FairQuota.PeerOwner payer = isFetched ? null : new FairQuota.PeerOwner(peer);
    store.fillEntries(bundle, request -> host.findOrAddHeld(request, payer));
    for (int index = 0; index < bundle.entries.length; index++) {
      PendingRequest entry = bundle.findPooledEntry(index);
      if (entry != null && received.verify()) {
        checker.verifySignatures(entry, peer);
      } else if (entry != null) {
        checker.lookUpIds(entry);
      }
    }
    if (received.verify()) {
      attester.addAssignment(bundle, peer);
    }
    proofs.onBundleAdded(peer, bundle);
    if (isFetched) {
      host.onChanged();
    }
  }

  /**
   * Returns whether to keep a fetched bundle beyond the quota of {@code peer}: only if all of its
   * requests are proved, and the store has room. Otherwise a leader takes the proved requests
   * without the bundle, because they may count against it.
   */
  private boolean admitFetchedBundle(PublicKey peer, RequestBundle received, Hash digest) {
    int requestCount = received.requests().size();
    BitSet provenIndexes = proofs.computeProvenIndexes(peer, digest).get(0, requestCount);
    if (provenIndexes.cardinality() == requestCount && !store.isFull()) {
      return true;
    }
    proofs.cancelFetch(peer, digest);
    if (!context.isFollowing()) {
      FairQuota.PeerOwner owner = new FairQuota.PeerOwner(peer);
      provenIndexes.stream()
          .forEach(index -> host.addProvenRequest(received.requests().get(index), owner));
    }
    return false;
  }

  void onAttestation(PublicKey verifier, byte[] message) {
    BundleAttestation attestation = ByteReader.decode(message, BundleAttestation::decode);
    // Each one can become a signature that all voters verify.
    context.budgets().chargeSignatures(verifier, Topic.BUNDLE_ATTESTATIONS, 1);
    if (store.addDirectAttestation(
        verifier, new Bundle.Signed(attestation, /* isVerified= */ false))) {
      sender.onAttestation(verifier, attestation);
    }
  }

  void onTick() {
    removeFinishedBundles();
    sender.onTick();
    proofs.onTick();
  }

  void onLeaderChanged() {
    progress.onLeaderChanged();
    sender.onLeaderChanged();
    attester.repeatAttestations();
    proofs.onLeaderChanged();
  }

  /** Called once the pool has removed the requests of a batch, or all after a snapshot. */
  void onChainAdvanced() {
    progress.recordBatch();
    removeFinishedBundles();
    if (updateEpoch()) {
      proofs.onEpochChanged();
      store.onEpochChanged();
      sender.onEpochChanged();
      attester.repeatAttestations();
    }
  }

  private boolean updateEpoch() {
    Configuration configuration = store.findConfiguration();
    long previousEpoch = epoch;
    epoch = configuration == null ? -1 : configuration.epoch();
    return epoch != previousEpoch;
  }

  private void removeFinishedBundles() {
    sender.removeFinishedBundles();
    attester.removeFinishedBundles();
    proofs.removeFinishedBundles();
    store.removeFinishedBundles();
  }
}
