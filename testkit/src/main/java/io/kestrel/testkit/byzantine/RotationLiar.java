package io.kestrel.testkit.byzantine;

import static java.util.Objects.requireNonNull;

import io.kestrel.core.command.ControlMessage;
import io.kestrel.core.membership.RotationMessage;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.store.EpochKeys;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.MemberState;
import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.Observation;
import io.kestrel.protocol.command.OperationType;
import io.kestrel.protocol.command.RotationOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.SignatureSet;
import io.kestrel.protocol.membership.VoterSignature;
import io.kestrel.server.ServerHooks;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Wraps a replica in the lies about rotation, each of which is off until it is switched on. */
public final class RotationLiar implements ServerHooks {
  private static final long OBSERVATION_INTERVAL_MILLIS = 2_000;

  /** What the replica does wrong. */
  public enum Lie {
    /**
     * It signs every observation of every member, and submits each that f + 1 voters have signed.
     * It sends no correct observation, and submits no due step.
     */
    ACCUSE,
    /** As a spare, it proves no epoch key. */
    WITHHOLD_PROOFS,
    /** As a spare, it never reports that it is ready, and always claims progress. */
    CLAIM_PROGRESS
  }

  private final Genesis genesis;
  private final PrivateKey identityKey;
  private final Set<Lie> lies = EnumSet.noneOf(Lie.class);
  private final Map<Observation, Map<PublicKey, Signature>> signatures = new LinkedHashMap<>();
  private @Nullable ClusterState cluster;
  private long claimedStepCount;

  public RotationLiar(Genesis genesis, PrivateKey identityKey) {
    this.genesis = genesis;
    this.identityKey = identityKey;
  }

  public void startLie(Lie lie) {
    lies.add(lie);
  }

  public boolean isLying() {
    return !lies.isEmpty();
  }

  /** Tells the liar the newest state of its cluster. */
  public void setCluster(ClusterState newest) {
    cluster = newest;
  }

  @Override
  public Environment decorateEnvironment(Environment environment, ReplicaStorage storage) {
    return environment.withNetwork(new RotationNetwork(environment, storage));
  }

  private final class RotationNetwork extends LyingNetwork {
    private final Environment environment;
    private final SigningContext signing;
    private final PublicKey ownKey;
    private final EpochKeys epochKeys;

    RotationNetwork(Environment environment, ReplicaStorage storage) {
      super(environment.network(), RotationLiar.this::isLying);
      this.environment = environment;
      signing = new SigningContext(environment.signatureScheme(), genesis.getNetworkId());
      ownKey = signing.scheme().derivePublicKey(identityKey);
      epochKeys = new EpochKeys(ownKey, storage.epochKeys());
    }

    @Override
    List<byte[]> rewriteMessage(PublicKey peer, Topic topic, byte[] message) {
      if (lies.contains(Lie.ACCUSE) && topic == Topic.HEALTH && cluster != null) {
        sendAccusations(peer, cluster);
      }
      if (lies.contains(Lie.CLAIM_PROGRESS) && topic == Topic.ROTATION) {
        environment.diagnostics().countEvent("lie_claim_progress");
        return List.of(new RotationMessage.Progress(++claimedStepCount).toBytes());
      }
      boolean isWithheld =
          switch (topic) {
            case READINESS -> lies.contains(Lie.WITHHOLD_PROOFS);
            case ROTATION -> lies.contains(Lie.ACCUSE);
            case CONTROL_RECORDS ->
                (lies.contains(Lie.CLAIM_PROGRESS)
                        && hasOperation(message, OperationType.REPORT_READY))
                    || (lies.contains(Lie.ACCUSE)
                        && hasOperation(message, OperationType.ADVANCE_ROTATION));
            default -> false;
          };
      return isWithheld ? List.of() : List.of(message);
    }

    private static boolean hasOperation(byte[] message, OperationType type) {
      return ByteReader.decode(message, ControlMessage::decode).commands().stream()
          .flatMap(
              encoded -> SignedCommand.fromEncodedCommand(encoded).command().operations().stream())
          .anyMatch(operation -> operation.getType() == type);
    }

    @Override
    List<byte[]> rewriteReceivedMessage(PublicKey peer, Topic topic, byte[] message) {
      if (topic == Topic.ROTATION
          && ByteReader.decode(message, RotationMessage::decode)
              instanceof RotationMessage.Observations received) {
        received.signed().forEach(signed -> recordSignature(peer, signed));
      }
      return List.of(message);
    }

    private void recordSignature(PublicKey voter, RotationMessage.SignedObservation signed) {
      signatures
          .computeIfAbsent(signed.observation(), _ -> new HashMap<>())
          .put(voter, signed.signature());
    }

    private void sendAccusations(PublicKey peer, ClusterState state) {
      Configuration configuration = state.getConfiguration();
      PrivateKey key = epochKeys.findSigningKey(configuration);
      if (key == null) {
        return;
      }
      long nowMillis = environment.scheduler().getWallClockMillis();
      long revision = state.getRotation().getRevision();
      signatures
          .keySet()
          .removeIf(old -> old.timestampMillis() < nowMillis - 2 * OBSERVATION_INTERVAL_MILLIS);
      List<RotationMessage.SignedObservation> accusations = new ArrayList<>();
      for (MemberState member : state.getMembers()) {
        Observation.Kind kind =
            switch (member.getRole()) {
              case VOTER -> Observation.Kind.VOTER_UNREACHABLE;
              case LEARNER -> Observation.Kind.SPARE_STALLED;
              case RETIRING -> Observation.Kind.DISK_RELEASED;
            };
        var observation =
            new Observation(
                state.getClusterId(),
                configuration.epoch(),
                revision,
                nowMillis - nowMillis % OBSERVATION_INTERVAL_MILLIS,
                kind,
                member.getIdentityKey());
        accusations.add(
            new RotationMessage.SignedObservation(
                observation, signing.sign(key, Domain.OBSERVATION, observation)));
      }
      accusations.forEach(signed -> recordSignature(ownKey, signed));
      environment.diagnostics().countEvent("lie_accuse");
      sendDirectly(peer, Topic.ROTATION, new RotationMessage.Observations(accusations).toBytes());
      signatures.keySet().forEach(observation -> submitCertificate(peer, state, observation));
    }

    private void submitCertificate(PublicKey peer, ClusterState state, Observation observation) {
      Configuration configuration = state.getConfiguration();
      List<VoterSignature> collected =
          requireNonNull(signatures.get(observation)).entrySet().stream()
              .map(
                  entry ->
                      new VoterSignature(
                          configuration.findVoterIndex(entry.getKey()), entry.getValue()))
              .filter(signature -> signature.voterIndex() >= 0)
              .toList();
      if (collected.size() >= configuration.getWeakQuorumSize()) {
        var command =
            new Command(
                new Scope.ReplicaScope(state.getClusterId(), ownKey),
                requireNonNull(state.findMember(ownKey)).getNextSequence(),
                List.of(
                    new RotationOperation.CertifyObservation(
                        observation, SignatureSet.createSorted(collected))));
        EncodedCommand encoded =
            SignedCommand.createSigned(signing, command, List.of(identityKey)).toEncodedCommand();
        environment.diagnostics().countEvent("lie_weak_certificate");
        sendDirectly(
            peer,
            Topic.CONTROL_RECORDS,
            new ControlMessage(List.of(encoded), List.of(), List.of()).toBytes());
      }
    }
  }
}
