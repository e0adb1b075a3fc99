package io.kestrel.core.sync.trust;

import io.kestrel.core.runtime.Topic;
import io.kestrel.core.runtime.Workers;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.request.KnownPeers;
import io.kestrel.core.sync.request.RequestOutcome;
import io.kestrel.core.sync.request.SyncClient;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.SignatureSet;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.membership.VoterSignature;
import io.kestrel.protocol.receipt.AdditionStatement;
import io.kestrel.protocol.receipt.Certified;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Gives a replica of an added cluster the proofs that an {@link AdditionFollower} needs: for each
 * added cluster, one from every cluster of the topology before it. A region that was down meanwhile
 * trusts only those, and they may all be gone when it returns. Used on the execution stage.
 *
 * <p>While a proof is missing, each round asks the signing cluster's voters for their signatures,
 * and one voter of every added cluster for the proofs that it holds.
 */
public final class AdditionCollector {
  private static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int MIN_ROUND_TICK_COUNT = 2;
  private static final int MAX_ROUND_TICK_COUNT = 50;

  private final int ownClusterId;
  private final Ledger ledger;
  private final KnownPeers directory;
  private final ProofImporter importer;
  private final SyncClient client;

  /** By the ID of the added cluster, and then of the signing one. */
  private final NavigableMap<Integer, Map<Integer, Certified<AdditionStatement>>> proofs =
      new TreeMap<>();

  private int networkEpoch;
  private int roundIndex;
  private int roundTickCount = MIN_ROUND_TICK_COUNT;
  private int remainingTickCount;

  public AdditionCollector(
      int ownClusterId,
      Ledger ledger,
      KnownPeers directory,
      ProofImporter importer,
      SyncClient client) {
    this.ownClusterId = ownClusterId;
    this.ledger = ledger;
    this.directory = directory;
    this.importer = importer;
    this.client = client;
  }

  /** Blocks. */
  public void loadStoredProofs() {
    importer.store().readAdditionProofs().forEach(this::addProof);
  }

  /** Returns the proofs of the first cluster, from {@code firstClusterId} on, that has any. */
  public List<Certified<AdditionStatement>> listProofs(int firstClusterId) {
    var entry = proofs.ceilingEntry(firstClusterId);
    return entry == null ? List.of() : List.copyOf(entry.getValue().values());
  }

  public void onTick() {
    if (!isAdded(ownClusterId)) {
      return;
    }
    if (networkEpoch != ledger.getTopology().networkEpoch()) {
      networkEpoch = ledger.getTopology().networkEpoch();
      roundTickCount = MIN_ROUND_TICK_COUNT;
    } else if (--remainingTickCount > 0) {
      return;
    }
    remainingTickCount = roundTickCount;
    roundTickCount = Math.min(2 * roundTickCount, MAX_ROUND_TICK_COUNT);
    roundIndex++;
    for (int epoch = 1; epoch <= networkEpoch; epoch++) {
      List<Integer> signerIds = ledger.getTopology(epoch - 1).clusterIds();
      ledger.getTopology(epoch).clusterIds().stream()
          .filter(clusterId -> !signerIds.contains(clusterId))
          .forEach(addedId -> requestMissingProofs(getFirstConfiguration(addedId), signerIds));
    }
  }

  private void requestMissingProofs(Configuration added, List<Integer> signerIds) {
    List<Integer> activeIds = ledger.getTopology().clusterIds();
    Map<Integer, Configuration> missingSigners = new TreeMap<>();
    for (int signerId : signerIds) {
      if (!proofs.getOrDefault(added.clusterId(), Map.of()).containsKey(signerId)) {
        missingSigners.put(signerId, getFirstConfiguration(signerId));
        if (activeIds.contains(signerId)) {
          requestSignatures(added, ledger.getConfiguration(signerId));
        }
      }
    }
    for (int clusterId : activeIds) {
      if (!missingSigners.isEmpty() && isAdded(clusterId)) {
        List<PublicKey> voters = listOtherVoters(ledger.getConfiguration(clusterId));
        requestProofs(voters.get(Math.floorMod(roundIndex, voters.size())), added, missingSigners);
      }
    }
  }

  private void requestSignatures(Configuration added, Configuration signer) {
    AdditionStatement statement = new AdditionStatement(signer.clusterId(), signer.epoch(), added);
    Map<Integer, VoterSignature> signatures = new TreeMap<>();
    for (PublicKey voter : listOtherVoters(signer)) {
      sendRequest(
          voter,
          new SyncRequest.SignAddition(added.clusterId()),
          signed -> {
            if (!signed.statement().equals(statement)) {
              return false;
            }
            signed
                .signatures()
                .verify(importer.signing(), signer, 1, statement.getDomain(), statement);
            return true;
          },
          signed -> {
            for (VoterSignature signature : signed.signatures().signatures()) {
              signatures.put(signature.voterIndex(), signature);
            }
            if (signatures.size() >= statement.getThreshold(signer)) {
              storeProof(
                  new Certified<>(statement, SignatureSet.createSorted(signatures.values())));
            }
          });
    }
  }

  /** {@code signers} has the first configuration of each cluster whose proof is missing. */
  private void requestProofs(
      PublicKey peer, Configuration added, Map<Integer, Configuration> signers) {
    sendRequest(
        peer,
        new SyncRequest.GetAdditions(added.clusterId()),
        proof -> {
          Configuration signer = signers.get(proof.statement().clusterId());
          return signer != null
              && proof.statement().firstConfiguration().equals(added)
              && importer.verifyAddition(signer, proof);
        },
        this::storeProof);
  }

  /** Passes on the statements that {@code verifier}, which runs on a worker, accepts. */
  private void sendRequest(
      PublicKey peer,
      SyncRequest request,
      Predicate<Certified<AdditionStatement>> verifier,
      Consumer<Certified<AdditionStatement>> onVerified) {
    client.<List<Certified<AdditionStatement>>>sendRequest(
        peer,
        Topic.SYNC,
        request,
        REQUEST_TIMEOUT_NANOS,
        response -> ProofImporter.requireAdditions(response).stream().filter(verifier).toList(),
        outcome -> {
          if (outcome
              instanceof RequestOutcome.Verified<List<Certified<AdditionStatement>>> verified) {
            verified.value().forEach(onVerified);
          }
        });
  }

  private void storeProof(Certified<AdditionStatement> proof) {
    if (addProof(proof)) {
      importer
          .workers()
          .submit(
              Workers.Pool.MAINTENANCE,
              () -> {
                importer.store().addAdditionProof(proof);
                return proof;
              },
              _ -> {});
    }
  }

  /** Returns whether the proof is the first of its two clusters. */
  private boolean addProof(Certified<AdditionStatement> proof) {
    return proofs
            .computeIfAbsent(proof.statement().getAddedClusterId(), _ -> new TreeMap<>())
            .putIfAbsent(proof.statement().clusterId(), proof)
        == null;
  }

  private boolean isAdded(int clusterId) {
    return !ledger.getTopology(0).clusterIds().contains(clusterId);
  }

  private Configuration getFirstConfiguration(int clusterId) {
    return Objects.requireNonNull(ledger.getClusters().get(clusterId).findFirstConfiguration());
  }

  private List<PublicKey> listOtherVoters(Configuration configuration) {
    return configuration.voters().stream()
        .map(Voter::getIdentityKey)
        .filter(voter -> !voter.equals(directory.getIdentityKey()))
        .toList();
  }
}
