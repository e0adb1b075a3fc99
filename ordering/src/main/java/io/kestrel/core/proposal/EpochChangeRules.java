package io.kestrel.core.proposal;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainListener;
import io.kestrel.core.chain.ViewHolder;
import io.kestrel.core.command.ReadinessPool;
import io.kestrel.core.command.ReadinessPool.Claim;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.Decision;
import io.kestrel.ledger.PendingChange;
import io.kestrel.ledger.Withdrawals;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.CertifiedBatch;
import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.batch.ReadinessProof;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the next batch may end the cluster's epoch, and with which configuration: one that
 * the executed ledger has decided, and whose {@link Activation} is allowed.
 *
 * <p>Only a withdrawal in the cluster's own chain removes a decision. No batch ends the epoch while
 * that chain has one that is not executed, so the decision still stands when the batch executes.
 * Batches that do not end the epoch never wait.
 */
public final class EpochChangeRules implements ChainListener {
  /** The most by which a proof's chain time may precede that of its batch. */
  private static final long MAX_PROOF_AGE_MILLIS = 5_000;

  /** Lower, so that a proof for which a voter expects a batch is still valid in that batch. */
  private static final long MAX_DUE_PROOF_AGE_MILLIS = 3_000;

  private final int clusterId;
  private final PublicKey identityKey;
  private final ViewHolder views;
  private final ReadinessPool pool;
  private final BooleanSupplier endedKeysErased;
  private long lastWithdrawalHeight;

  /** Leaves out forged withdrawals, with which a leader could otherwise excuse any delay. */
  private long lastAuthenticWithdrawalHeight;

  /** The fields of a payload that end an epoch. */
  record EpochEnd(@Nullable Configuration nextConfiguration, List<ReadinessProof> proofs) {
    static final EpochEnd NONE = new EpochEnd(null, List.of());
  }

  /**
   * Creates the rules, which the caller adds to the chains' listeners before the log is replayed.
   *
   * @param endedKeysErased whether this replica has erased its keys of all executed epochs
   */
  public EpochChangeRules(
      int clusterId,
      PublicKey identityKey,
      ViewHolder views,
      ReadinessPool pool,
      BooleanSupplier endedKeysErased) {
    this.clusterId = clusterId;
    this.identityKey = identityKey;
    this.views = views;
    this.pool = pool;
    this.endedKeysErased = endedKeysErased;
  }

  @Override
  public void onBatchAppended(Chain chain, CertifiedBatch batch, Payload payload) {
    if (chain.getClusterId() != clusterId) {
      return;
    }
    for (EncodedCommand command : payload.commands()) {
      if (isWithdrawal(command)) {
        lastWithdrawalHeight = chain.getHeight();
        if (views.getLedger().findCommandError(command, chain.getTip().header().timestampMillis())
            == null) {
          lastAuthenticWithdrawalHeight = chain.getHeight();
        }
      }
    }
  }

  /** Returns what a pending change waits for, in words for an operator. */
  public String explainWait(ClusterState cluster, PendingChange change) {
    Decision decision = cluster.findDecision(change);
    return decision == null || cluster.getClusterId() != clusterId
        ? cluster.explainWait(change)
        : new Activation(cluster.getConfiguration(), decision, pool::findProof, 0).explainWait();
  }

  /** Returns whether a correct leader with this replica's proofs would end the epoch now. */
  public boolean isDue(Chain chain) {
    return findDue(chain) != null;
  }

  /**
   * Sends the proofs of a due change to {@code leader}, from which a liar may have withheld its
   * own.
   */
  public void forwardDueProofs(Chain chain, PublicKey leader) {
    Activation due = findDue(chain);
    if (due != null) {
      pool.sendProofs(List.of(leader), due.getProofs());
    }
  }

  /** Returns the end of the epoch for a child of the tip with this time and these commands. */
  EpochEnd selectEpochEnd(Chain chain, long timestampMillis, List<EncodedCommand> commands) {
    Activation allowed = findAllowed(chain, timestampMillis - MAX_PROOF_AGE_MILLIS);
    return allowed == null || !areWithdrawalsExecuted() || hasWithdrawal(commands)
        ? EpochEnd.NONE
        : new EpochEnd(allowed.assignFirstLeader(identityKey), allowed.getProofs());
  }

  /**
   * Returns true if the payload's end of the epoch, if any, is valid, and false while this replica
   * has not executed a matching decision and every earlier withdrawal. Throws {@link
   * VerificationException} if it is invalid.
   */
  boolean verifyEpochEnd(Configuration current, long timestampMillis, Payload payload) {
    Configuration next = payload.nextConfiguration();
    if (next == null) {
      require(payload.readinessProofs().isEmpty(), "it has readiness proofs but ends no epoch");
      return true;
    }
    require(!hasWithdrawal(payload.commands()), "it has a withdrawal and also ends the epoch");
    List<Decision> decisions = listDecisions(current);
    if (decisions.isEmpty()) {
      return false;
    }
    Map<Claim, ReadinessProof> proofs = new HashMap<>();
    payload.readinessProofs().forEach(proof -> proofs.put(Claim.fromProof(proof), proof));
    long minTimestampMillis = timestampMillis - MAX_PROOF_AGE_MILLIS;
    Activation activation =
        new Activation(current, new Decision(next, null), proofs::get, minTimestampMillis);
    require(
        activation.isAllowed() && activation.getProofs().equals(payload.readinessProofs()),
        "the next configuration is not the one that the ledger decided, or a readiness proof is"
            + " missing, expired or out of order");

    if (!areWithdrawalsExecuted()
        || !endedKeysErased.getAsBoolean()
        || decisions.stream()
            .filter(decision -> decision.matchesConfiguration(next))
            .noneMatch(
                decision ->
                    new Activation(current, decision, proofs::get, minTimestampMillis)
                        .isAllowed())) {
      return false;
    }
    activation.getProofs().forEach(pool::verifySignature);
    return true;
  }

  private @Nullable Activation findDue(Chain chain) {
    return lastAuthenticWithdrawalHeight > views.getExecutedHeight(clusterId)
        ? null
        : findAllowed(chain, chain.getTip().header().timestampMillis() - MAX_DUE_PROOF_AGE_MILLIS);
  }

  private @Nullable Activation findAllowed(Chain chain, long minTimestampMillis) {
    Configuration current = chain.getConfiguration();
    for (Decision decision : listDecisions(current)) {
      Activation activation =
          new Activation(current, decision, pool::findProof, minTimestampMillis);
      if (activation.isAllowed() && endedKeysErased.getAsBoolean()) {
        return activation;
      }
    }
    return null;
  }

  private List<Decision> listDecisions(Configuration current) {
    ClusterState cluster = views.getLedger().getClusters().get(clusterId);
    return cluster.getConfiguration().epoch() == current.epoch()
        ? cluster.getDecisions()
        : List.of();
  }

  private boolean areWithdrawalsExecuted() {
    return lastWithdrawalHeight <= views.getExecutedHeight(clusterId);
  }

  private boolean hasWithdrawal(List<EncodedCommand> commands) {
    return commands.stream().anyMatch(this::isWithdrawal);
  }

  private boolean isWithdrawal(EncodedCommand command) {
    return Withdrawals.findClusterId(command) == clusterId;
  }

  private static void require(boolean condition, String reason) {
    if (!condition) {
      throw new VerificationException(reason);
    }
  }
}
