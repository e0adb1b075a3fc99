package io.kestrel.core.command;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainListener;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.LeaderLocator;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.chain.VerificationBudgets;
import io.kestrel.core.chain.ViewHolder;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.ExpiringSet;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.Topic;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.ClusterStatus;
import io.kestrel.ledger.Withdrawals;
import io.kestrel.protocol.batch.CertifiedBatch;
import io.kestrel.protocol.batch.Complaint;
import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.batch.RestartNonce;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.RegionOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.genesis.OperatorSet;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The commands, complaints and restart nonces that wait for a batch. Their author sends them to
 * every voter, and a voter that holds one for too long sends it to the leader before it suspects
 * the leader.
 */
public final class ControlRecordPool implements ChainListener {
  private static final int MAX_COMMAND_COUNT_PER_SENDER = 16;
  private static final int MAX_NONCE_COUNT_PER_SENDER = 16;
  private static final long OVERDUE_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(150);
  private static final long NONCE_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
  private static final long PENDING_HEARTBEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long ACTIVATION_RETRY_NANOS = TimeUnit.SECONDS.toNanos(20);

  private final SigningContext signing;
  private final ChainStore chains;
  private final ViewHolder views;
  private final CommandSlots slots;
  private final LivenessCheck liveness;
  private final AcceptorChangeGate acceptorChanges;
  private final StateCapacity stateCapacity;
  private final PeerDirectory directory;
  private final LeaderLocator leaderLocator;
  private final VerificationBudgets budgets;
  private final Network network;
  private final Scheduler scheduler;
  private final Diagnostics diagnostics;
  private final RecordQueue<EncodedCommand> commands =
      new RecordQueue<>(MAX_COMMAND_COUNT_PER_SENDER);
  private final RecordQueue<RestartNonce> nonces = new RecordQueue<>(MAX_NONCE_COUNT_PER_SENDER);
  private final ComplaintTally complaints = new ComplaintTally();

  /** The pending clusters whose last report has recently outlasted a leader. */
  private final ExpiringSet<Integer> deferredClusterIds;

  private @Nullable RestartNonce ownNonce;
  private Runnable changeListener = () -> {};
  private int nextClusterIndex;
  private long nextHeartbeatNanos = Long.MIN_VALUE;

  public ControlRecordPool(
      SigningContext signing,
      ChainStore chains,
      ViewHolder views,
      CommandSlots slots,
      AcceptorChangeGate acceptorChanges,
      PeerDirectory directory,
      LeaderLocator leaderLocator,
      VerificationBudgets budgets,
      Environment environment) {
    this.signing = signing;
    this.chains = chains;
    this.views = views;
    this.slots = slots;
    this.acceptorChanges = acceptorChanges;
    this.liveness = new LivenessCheck(views, chains, directory, environment.scheduler());
    this.stateCapacity =
        new StateCapacity(
            views::getLedger, environment.scheduler(), environment.workers().getMaxHeapBytes());
    this.directory = directory;
    this.leaderLocator = leaderLocator;
    this.budgets = budgets;
    this.network = environment.network();
    this.scheduler = environment.scheduler();
    this.diagnostics = environment.diagnostics();
    this.deferredClusterIds = new ExpiringSet<>(scheduler, ACTIVATION_RETRY_NANOS);
  }

  public CommandSlots getCommandSlots() {
    return slots;
  }

  public StateCapacity getStateCapacity() {
    return stateCapacity;
  }

  /**
   * Returns whether {@code command} waits for a batch, or for the execution of its own-chain batch.
   */
  public boolean holdsCommand(Command command) {
    CommandSlots.Slot slot = CommandSlots.getSlot(command);
    return slots.isCertified(slot)
        || commands.listOldest(Integer.MAX_VALUE).stream()
            .map(CommandSlots::decodeSlot)
            .anyMatch(slot::equals);
  }

  public LivenessCheck getLivenessCheck() {
    return liveness;
  }

  /**
   * Returns whether a batch with {@code timestampMillis} may hold the command, as far as its
   * expiry, {@link LivenessCheck} and {@link AcceptorChangeGate} decide that. {@link StateCapacity}
   * does not, since heaps differ.
   */
  public boolean meetsPreconditions(EncodedCommand encoded, long timestampMillis) {
    Command command = CommandSlots.decodeCommand(encoded);
    return command != null
        && timestampMillis <= command.getMaxTimestampMillis()
        && liveness.canOrder(command)
        && acceptorChanges.admitsCommand(encoded, command, chains.getChainTimeMillis());
  }

  /** Sets the task that runs whenever a record has arrived. */
  public void setChangeListener(Runnable listener) {
    changeListener = listener;
    acceptorChanges.setChangeListener(listener);
  }

  /**
   * Offers a command for ordering, once; the caller retries until it sees the command's effect. A
   * replica of a cluster that is still being added offers it to the other clusters in rotation. A
   * withdrawal goes to the cluster that it concerns.
   */
  public void submitCommand(EncodedCommand command) {
    ControlMessage message = new ControlMessage(List.of(command), List.of(), List.of());
    Integer orderingId = LivenessCheck.findOrderingClusterId(CommandSlots.decodeCommand(command));
    if (orderingId != null && orderingId != chains.getOwnClusterId()) {
      sendToVoters(orderingId, message);
    } else if (isForeignWithdrawal(command)) {
      sendToVoters(Withdrawals.findClusterId(command), message);
    } else if (chains.findOwnChain() != null) {
      publish(message);
    } else {
      List<Integer> clusterIds = views.getLedger().getTopology().clusterIds();
      sendToVoters(clusterIds.get(Math.floorMod(nextClusterIndex++, clusterIds.size())), message);
    }
  }

  public void submitComplaint(Complaint complaint) {
    publish(new ControlMessage(List.of(), List.of(complaint), List.of()));
  }

  /** Offers this replica's nonce until a batch holds it. */
  public void submitNonce(RestartNonce nonce) {
    ownNonce = nonce;
    publishNonce(nonce);
  }

  public void onMessage(PublicKey sender, byte[] message) {
    addRecords(sender, ByteReader.decode(message, ControlMessage::decode));
  }

  /**
   * Drops the commands that {@code replica} signed, when its connection has closed or it has sent a
   * new restart nonce. They may describe the disk of a process that has ended. A running one
   * repeats them.
   */
  public void dropCommandsOf(PublicKey replica) {
    Scope scope = new Scope.ReplicaScope(chains.getOwnClusterId(), replica);
    List<EncodedCommand> dropped =
        commands.listOldest(Integer.MAX_VALUE).stream()
            .filter(
                command ->
                    SignedCommand.fromEncodedCommand(command).command().scope().equals(scope))
            .toList();
    if (!dropped.isEmpty()) {
      commands.removeAll(dropped);
      // A voter that learns of the restart a little later may forward them once more.
      scheduler.schedule(
          NONCE_RETRY_NANOS,
          () ->
              commands.removeIf(
                  command -> dropped.stream().anyMatch(other -> isSameReport(command, other))));
    }
  }

  /**
   * Defers each report that would activate a cluster. If only some voters hear from that cluster,
   * the report fails the view of each leader that does, and they replace each one that does not.
   * The same holds for the polls of a change of acceptors, so that is dropped until its client
   * repeats it.
   */
  public void onLeaderChanged() {
    for (EncodedCommand command : commands.listOldest(Integer.MAX_VALUE)) {
      ClusterState cluster = findActivatedCluster(command);
      if (cluster != null) {
        deferredClusterIds.add(cluster.getClusterId());
      }
    }
    commands.removeIf(command -> isDeferredActivation(command) || setsAcceptors(command));
  }

  private static boolean setsAcceptors(EncodedCommand command) {
    return SignedCommand.fromEncodedCommand(command).command().operations().stream()
        .anyMatch(RegionOperation.SetAcceptors.class::isInstance);
  }

  private boolean isDeferredActivation(EncodedCommand command) {
    ClusterState cluster = findActivatedCluster(command);
    return cluster != null && deferredClusterIds.contains(cluster.getClusterId());
  }

  private @Nullable ClusterState findActivatedCluster(EncodedCommand command) {
    return liveness.findActivatedCluster(
        SignedCommand.fromEncodedCommand(command).command().scope());
  }

  /** Ignores the expiry, which differs between the retries of one report. */
  private static boolean isSameReport(EncodedCommand first, EncodedCommand second) {
    Command firstCommand = SignedCommand.fromEncodedCommand(first).command();
    Command secondCommand = SignedCommand.fromEncodedCommand(second).command();
    return firstCommand.scope().equals(secondCommand.scope())
        && firstCommand.sequence() == secondCommand.sequence()
        && firstCommand.operations().equals(secondCommand.operations());
  }

  /** Returns the records for the next batch, whose header will have {@code networkEpoch}. */
  public ControlMessage selectRecords(Chain chain, int networkEpoch) {
    return new ControlMessage(
        commands.listOldest(Payload.MAX_COMMAND_COUNT),
        selectComplaints(chain, networkEpoch),
        nonces.listOldest(chain.getConfiguration().voters().size()));
  }

  private List<Complaint> selectComplaints(Chain chain, int networkEpoch) {
    return directory.getAcceptors().isNonAcceptor(chain.getClusterId())
        ? List.of()
        : complaints.selectEffective(chain.getTip(), networkEpoch);
  }

  /** Returns when the oldest record that a batch should hold arrived, or {@link Long#MAX_VALUE}. */
  public long getOldestArrivalNanos(Chain chain) {
    int networkEpoch = views.getLedger().getTopology().networkEpoch();
    long arrivalNanos = Math.min(commands.getOldestArrivalNanos(), nonces.getOldestArrivalNanos());
    return selectComplaints(chain, networkEpoch).isEmpty()
        ? arrivalNanos
        : Math.min(arrivalNanos, complaints.getLastArrivalNanos());
  }

  /**
   * Lets every voter see that this member of a pending cluster responds, which {@link
   * LivenessCheck} requires for the activation. Called periodically.
   */
  public void sendPendingHeartbeats() {
    ClusterState cluster = views.getLedger().findCluster(chains.getOwnClusterId());
    long nowNanos = scheduler.getMonotonicNanos();
    if (cluster != null
        && cluster.getStatus() == ClusterStatus.PENDING
        && nowNanos >= nextHeartbeatNanos) {
      nextHeartbeatNanos = nowNanos + PENDING_HEARTBEAT_NANOS;
      ControlMessage empty = new ControlMessage(List.of(), List.of(), List.of());
      views
          .getLedger()
          .getTopology()
          .clusterIds()
          .forEach(clusterId -> sendToVoters(clusterId, empty));
    }
  }

  /** Drops obsolete records, and sends overdue ones to the leader. Called periodically. */
  public void onTick(Chain chain) {
    long nowNanos = scheduler.getMonotonicNanos();
    complaints.removeExpired(nowNanos);
    commands.removeIf(
        command -> !meetsPreconditions(command, chain.getTip().header().timestampMillis()));
    PublicKey leader = leaderLocator.findLeader();
    if (leader == null
        || leader.equals(directory.getIdentityKey())
        || getOldestArrivalNanos(chain) > nowNanos - OVERDUE_AGE_NANOS) {
      return;
    }
    commands.removeIf(
        command ->
            views.getLedger().findCommandError(command, chains.getChainTimeMillis()) != null);
    ControlMessage overdue = selectRecords(chain, views.getLedger().getTopology().networkEpoch());
    if (directory.isResponsive(leader)) {
      network.send(leader, Topic.CONTROL_RECORDS, overdue.toBytes());
    }
  }

  @Override
  public void onBatchAppended(Chain chain, CertifiedBatch batch, Payload payload) {
    commands.removeAll(payload.commands());
    // A liar can have any cluster certify a nonce, but only the own chain's allows voting.
    if (chain.getClusterId() == chains.getOwnClusterId()) {
      if (!payload.commands().isEmpty()) {
        stateCapacity.addCertified(payload);
        slots.addCertified(payload.commands(), chain.getHeight(), chains.getChainTimeMillis());
        commands.removeIf(command -> slots.isCertified(CommandSlots.decodeSlot(command)));
      }
      nonces.removeAll(payload.nonces());
      if (ownNonce != null && payload.nonces().contains(ownNonce)) {
        ownNonce = null;
      }
    }
  }

  private boolean isForeignWithdrawal(EncodedCommand command) {
    int clusterId = Withdrawals.findClusterId(command);
    return clusterId != chains.getOwnClusterId()
        && views.getLedger().getTopology().clusterIds().contains(clusterId);
  }

  private void publishNonce(RestartNonce nonce) {
    if (nonce.equals(ownNonce)) {
      publish(new ControlMessage(List.of(), List.of(), List.of(nonce)));
      scheduler.schedule(NONCE_RETRY_NANOS, () -> publishNonce(nonce));
    }
  }

  private void publish(ControlMessage message) {
    sendToVoters(chains.getOwnClusterId(), message);
    addRecords(directory.getIdentityKey(), message);
  }

  private void sendToVoters(int clusterId, ControlMessage message) {
    byte[] bytes = message.toBytes();
    for (PublicKey voter : directory.getVoters(clusterId)) {
      if (!voter.equals(directory.getIdentityKey())) {
        network.send(voter, Topic.CONTROL_RECORDS, bytes);
      }
    }
  }

  private void addRecords(PublicKey sender, ControlMessage message) {
    Chain chain = chains.findOwnChain();
    if (chain == null) {
      return;
    }
    long nowNanos = scheduler.getMonotonicNanos();
    if (message.nonces().size() == 1
        && nonces.hasCapacityFor(message.nonces().getFirst(), sender)) {
      dropCommandsOf(sender);
    }
    for (EncodedCommand command : message.commands()) {
      if (commands.hasCapacityFor(command, sender)) {
        chargeSignatures(
            sender, Math.min(command.bytes().length / Signature.SIZE, OperatorSet.MAX_KEY_COUNT));
        addCommand(sender, command);
      }
    }
    if (directory.isLocalPeer(sender)) {
      message.nonces().forEach(nonce -> nonces.add(nonce, sender, nowNanos));
      for (Complaint complaint : message.complaints()) {
        chargeSignatures(sender, 1);
        if (complaint.isValid(signing, chain.getConfiguration())) {
          complaints.add(complaint, chain.getConfiguration().epoch(), nowNanos);
        } else {
          diagnostics.recordRejection("invalid_complaint", "%s from peer=%s", complaint, sender);
          break;
        }
      }
    }
    changeListener.run();
  }

  /**
   * A command that waits for its poll arrives only afterwards, so that no leader is blamed for it.
   */
  private void addCommand(PublicKey sender, EncodedCommand encoded) {
    Command command = CommandSlots.decodeCommand(encoded);
    if (command == null || !commands.hasCapacityFor(encoded, sender)) {
      return;
    }
    if (!meetsPreconditions(encoded, chains.getChainTimeMillis())) {
      acceptorChanges.runWhenConfirmed(
          encoded, command, chains.getChainTimeMillis(), () -> addCommand(sender, encoded));
    } else if (isFirstForFreeSlot(encoded)
        && !isForeignWithdrawal(encoded)
        && !isDeferredActivation(encoded)) {
      commands.add(encoded, sender, scheduler.getMonotonicNanos());
      stateCapacity.reserveGrowth(command);
    }
  }

  /** Otherwise a peer could have a correct leader order any number of variants of a command. */
  private boolean isFirstForFreeSlot(EncodedCommand command) {
    CommandSlots.Slot slot = slots.findFreeSlot(command, chains.getChainTimeMillis());
    return slot != null
        && commands.listOldest(Integer.MAX_VALUE).stream()
            .map(CommandSlots::decodeSlot)
            .noneMatch(slot::equals);
  }

  /** A valid record is charged too, since a peer can repeat it or sign any number of them. */
  private void chargeSignatures(PublicKey sender, int signatureCount) {
    budgets.chargeSignatures(sender, Topic.CONTROL_RECORDS, signatureCount);
  }
}
