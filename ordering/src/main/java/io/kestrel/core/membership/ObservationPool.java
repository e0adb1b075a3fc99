package io.kestrel.core.membership;

import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.store.EpochKeys;
import io.kestrel.protocol.command.Observation;
import io.kestrel.protocol.command.RotationOperation;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.SignatureSet;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.membership.VoterSignature;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges the voters' signed {@link Observation}s, and combines those of a quorum. It holds one
 * list per voter, and verifies a signature only when it needs it. Used on the ordering stage.
 */
final class ObservationPool {
  private final SigningContext signing;
  private final PublicKey identityKey;
  private final EpochKeys epochKeys;
  private final Network network;
  private final Map<PublicKey, Map<Observation, Signature>> signaturesByVoter = new HashMap<>();
  private List<Observation> ownObservations = List.of();

  ObservationPool(
      SigningContext signing, PublicKey identityKey, EpochKeys epochKeys, Network network) {
    this.signing = signing;
    this.identityKey = identityKey;
    this.epochKeys = epochKeys;
    this.network = network;
  }

  /** Signs and sends {@code observations}, unless they equal the previous ones. */
  void publishObservations(Configuration configuration, List<Observation> observations) {
    PrivateKey key = epochKeys.findSigningKey(configuration);
    if (key == null || observations.equals(ownObservations)) {
      return;
    }
    ownObservations = observations;
    var message =
        new RotationMessage.Observations(
            observations.stream()
                .map(
                    observation ->
                        new RotationMessage.SignedObservation(
                            observation, signing.sign(key, Domain.OBSERVATION, observation)))
                .toList());
    addObservations(configuration, identityKey, message);
    byte[] bytes = message.toBytes();
    configuration.voters().stream()
        .map(Voter::getIdentityKey)
        .filter(voter -> !voter.equals(identityKey))
        .forEach(voter -> network.send(voter, Topic.ROTATION, bytes));
  }

  void addObservations(
      Configuration configuration, PublicKey sender, RotationMessage.Observations message) {
    Map<Observation, Signature> signatures = new HashMap<>();
    message.signed().forEach(signed -> signatures.put(signed.observation(), signed.signature()));
    signaturesByVoter.put(sender, signatures);
    signaturesByVoter.keySet().removeIf(voter -> configuration.findVoter(voter) == null);
  }

  /** Returns the first of this voter's observations that a quorum has signed, or null. */
  RotationOperation.@Nullable CertifyObservation findCertificate(Configuration configuration) {
    int quorumSize = configuration.getQuorumSize();
    for (Observation observation : ownObservations) {
      List<VoterSignature> signatures = listSignatures(configuration, observation);
      if (signatures.size() >= quorumSize) {
        List<VoterSignature> valid =
            signatures.stream()
                .filter(
                    signature ->
                        configuration.isValidSignature(
                            signing, Domain.OBSERVATION, observation, signature))
                .limit(quorumSize)
                .toList();
        if (valid.size() == quorumSize) {
          return new RotationOperation.CertifyObservation(observation, new SignatureSet(valid));
        }
      }
    }
    return null;
  }

  private List<VoterSignature> listSignatures(
      Configuration configuration, Observation observation) {
    List<VoterSignature> signatures = new ArrayList<>();
    for (int index = 0; index < configuration.voters().size(); index++) {
      PublicKey voter = configuration.voters().get(index).getIdentityKey();
      Signature signature = signaturesByVoter.getOrDefault(voter, Map.of()).get(observation);
      if (signature != null) {
        signatures.add(new VoterSignature(index, signature));
      }
    }
    return signatures;
  }
}
