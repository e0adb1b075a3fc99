package io.kestrel.testkit.byzantine;

import io.kestrel.core.pool.RequestBundle;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.verification.BundleAttestation;
import io.kestrel.core.verification.BundleAttestation.Verdicts;
import io.kestrel.core.verification.BundleProof;
import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.membership.VoterSignature;
import io.kestrel.protocol.transfer.Request;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The lies of the {@code forge} behavior as a receiver and as a verifier of bundles. */
final class ForgingVerifier {
  private final ReplicaObserver observer;
  private final RandomGenerator random;

  ForgingVerifier(ReplicaObserver observer, RandomGenerator random) {
    this.observer = observer;
    this.random = random;
  }

  /** Returns the bundle, nothing, or a forgery whose request has the genuine one's signature. */
  List<byte[]> rewriteBundle(byte[] message) {
    RequestBundle bundle = ByteReader.decode(message, RequestBundle::decode);
    byte[] spread = new RequestBundle(bundle.requests(), bundle.verify(), true).toBytes();
    int variant = random.nextInt(3);
    if (variant == 1) {
      spread[bundle.requests().getFirst().getTransferOffset(0)] ^= 1;
    }
    return variant == 0 ? List.of() : List.of(spread);
  }

  /** Returns the attestation, nothing, one that finds no request valid, or a badly signed one. */
  List<byte[]> rewriteAttestation(byte[] message) {
    VoterKey key = observer.findVoterKey();
    if (key == null) {
      return List.of(message);
    }
    BundleAttestation genuine = ByteReader.decode(message, BundleAttestation::decode);
    BundleAttestation denial =
        signAttestation(
            key,
            genuine.bundles().stream()
                .map(verdicts -> new Verdicts(verdicts.digest(), new BitSet()))
                .toList());
    return switch (random.nextInt(4)) {
      case 0 -> List.of();
      case 1 -> List.of(denial.toBytes());
      case 2 ->
          List.of(
              new BundleAttestation(genuine.epoch(), genuine.bundles(), denial.signature())
                  .toBytes());
      default -> List.of(message);
    };
  }

  /** Sends the requests of a forged proposal as a bundle, and then a false proof of it. */
  void sendFalseProof(VoterKey key, Batch forged, BiConsumer<Topic, Encodable> broadcast) {
    List<Request> requests =
        forged.decodePayload().requests().stream()
            .map(MarkedRequest::request)
            .limit(BundleAttestation.MAX_REQUEST_COUNT)
            .toList();
    RequestBundle bundle = new RequestBundle(requests, /* verify= */ false, /* spread= */ true);
    broadcast.accept(Topic.REQUESTS, bundle);
    broadcast.accept(
        Topic.BUNDLE_PROOFS,
        forgeProof(key, BundleProof.Purpose.PROPOSAL, forged.getHeaderHash(), bundle));
  }

  /**
   * Returns a proof with f + 1 copies of the liar's attestation: unchanged, under other voters'
   * indexes, or under other indexes and another epoch.
   */
  BundleProof forgeProof(
      VoterKey key, BundleProof.Purpose purpose, Hash headerHash, RequestBundle bundle) {
    byte[] message = bundle.toBytes();
    BundleAttestation own = attestBundle(key, message);
    int variant = random.nextInt(3);
    List<BundleAttestation> attestations =
        IntStream.range(0, key.configuration().getWeakQuorumSize())
            .mapToObj(
                voterIndex ->
                    variant == 0
                        ? own
                        : new BundleAttestation(
                            own.epoch() + variant - 1,
                            own.bundles(),
                            new VoterSignature(voterIndex, own.signature().signature())))
            .toList();
    return new BundleProof(
        purpose, headerHash, List.of(RequestBundle.computeDigest(message)), attestations);
  }

  /** Attests every request of an encoded bundle without verifying it. */
  static BundleAttestation attestBundle(VoterKey key, byte[] message) {
    BitSet validIndexes = new BitSet();
    validIndexes.set(0, BundleAttestation.MAX_REQUEST_COUNT);
    return signAttestation(
        key, List.of(new Verdicts(RequestBundle.computeDigest(message), validIndexes)));
  }

  private static BundleAttestation signAttestation(VoterKey key, List<Verdicts> bundles) {
    return new BundleAttestation(
        key.configuration().epoch(),
        bundles,
        key.sign(
            Domain.BUNDLE_ATTESTATION,
            BundleAttestation.createSignedMessage(key.configuration(), bundles)));
  }
}
