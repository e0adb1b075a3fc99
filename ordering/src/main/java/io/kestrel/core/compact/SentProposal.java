package io.kestrel.core.compact;

import io.kestrel.consensus.message.Proposal;
import io.kestrel.core.compact.RequestCache.CachedBundle;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.transfer.Request;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A leader's latest proposal, and its compact encoding for each receiver. */
final class SentProposal {
  private final byte[] message;
  private final Hash payloadHash;
  private final List<Request> requests;
  private final @Nullable CachedBundle[] bundles;
  private final Map<BitSet, byte[]> encodingsByHeldIndexes = new HashMap<>();

  /** Each may ask once for the whole proposal: the query is a few bytes, the answer megabytes. */
  private final Set<PublicKey> compactReceivers = new HashSet<>();

  SentProposal(byte[] message, Proposal proposal, RequestCache cache) {
    this.message = message;
    this.payloadHash = proposal.batch().getHeader().payloadHash();
    this.requests =
        proposal.batch().decodePayload().requests().stream().map(MarkedRequest::request).toList();
    this.bundles = new @Nullable CachedBundle[requests.size()];
    for (int index = 0; index < bundles.length; index++) {
      bundles[index] = cache.takeBundle(requests.get(index));
    }
  }

  byte[] getMessage() {
    return message;
  }

  /**
   * Returns the encoded {@link CompactProposal} for {@code peer}, or null if it holds no request.
   */
  byte @Nullable [] compactFor(PublicKey peer) {
    BitSet heldIndexes = new BitSet(bundles.length);
    for (int index = 0; index < bundles.length; index++) {
      heldIndexes.set(index, RequestCache.isHeldBy(bundles[index], peer));
    }
    if (heldIndexes.isEmpty()) {
      return null;
    }
    compactReceivers.add(peer);
    return encodingsByHeldIndexes.computeIfAbsent(
        heldIndexes,
        _ ->
            CompactProposal.create(
                    message, payloadHash, heldIndexes.stream().mapToObj(requests::get).toList())
                .toBytes());
  }

  /** Returns whether {@code peer} was sent the compact encoding, and has not asked before. */
  boolean admitQuery(PublicKey peer) {
    return compactReceivers.remove(peer);
  }
}
