package io.kestrel.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.kestrel.client.internal.ConnectionCore;
import io.kestrel.client.internal.operator.MembershipPoll;
import io.kestrel.client.internal.operator.StatusPoll;
import io.kestrel.client.internal.read.EntryList;
import io.kestrel.client.internal.session.CallContext;
import io.kestrel.client.internal.session.CheckpointVerifier;
import io.kestrel.client.internal.session.ClusterSession;
import io.kestrel.client.internal.session.FailoverCall;
import io.kestrel.client.internal.session.Principal;
import io.kestrel.client.internal.session.VoterPoll;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.api.Acknowledgement;
import io.kestrel.protocol.api.CallRange;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ListRegistry;
import io.kestrel.protocol.api.Membership;
import io.kestrel.protocol.api.MoveCoordinator;
import io.kestrel.protocol.api.MoveLeader;
import io.kestrel.protocol.api.ProvenEntries;
import io.kestrel.protocol.api.RegistryPage;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.api.SubmitCommand;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.evidence.Equivocation;
import io.kestrel.protocol.evidence.EquivocationProof;
import io.kestrel.protocol.merkle.ParentHashCache;
import io.kestrel.protocol.receipt.Certified;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.receipt.Receipt;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** Submits commands, and reads status and membership. */
public final class OperatorClient extends PrincipalClient {
  private static final long POLL_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long COMMAND_FAILOVER_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Principal principal;
  private final boolean allowsIncompleteHistory;

  OperatorClient(ConnectionCore core, Duration timeout, Principal principal) {
    this(core, timeout, principal, false);
  }

  private OperatorClient(
      ConnectionCore core, Duration timeout, Principal principal, boolean allowsIncompleteHistory) {
    super(core, timeout);
    this.principal = principal;
    this.allowsIncompleteHistory = allowsIncompleteHistory;
  }

  /** Returns a client of the same operator whose calls have another deadline. */
  public OperatorClient withTimeout(Duration timeout) {
    return new OperatorClient(core, timeout, principal, allowsIncompleteHistory);
  }

  /**
   * Returns a client that may retire a region although no other holds the whole history. What only
   * that region holds is lost with its disks. It may also move banks to a region that is still
   * backfilling, where they wait.
   */
  public OperatorClient withIncompleteHistoryAllowed(boolean isAllowed) {
    return new OperatorClient(core, getTimeout(), principal, isAllowed);
  }

  /**
   * Has the connection's region order {@code command}. The receipt holds its result. After a missed
   * deadline it may still take effect; submitting it again is safe. A replica can keep a rejected
   * command, and have it ordered if its preconditions hold before its expiry, so check it without
   * signatures first.
   */
  public CompletableFuture<CommandReceipt> submitCommand(SignedCommand command) {
    byte[] expectedBytes = command.command().toBytes();
    return callReplica(
        createCommandCall(command, false),
        /* isProved= */ true,
        COMMAND_FAILOVER_NANOS,
        (session, reply) -> verifyCommandEntry(session, reply.getEntries(), expectedBytes));
  }

  /**
   * Checks {@code command} without ordering it. Succeeds if f + 1 voters would accept it now, and
   * fails with the reason if f + 1 would reject it.
   */
  public CompletableFuture<Acknowledgement> checkCommand(SignedCommand command) {
    return callReplica(
        createCommandCall(command, true),
        /* isProved= */ false,
        FailoverCall.READ_TIMEOUT_NANOS,
        (session, reply) -> reply.getAcknowledgement());
  }

  /** Asks every voter of the region for its status. It works without a quorum. */
  public CompletableFuture<List<ReplicaReport>> getStatus() {
    return runCall(
        callContext -> new StatusPoll(core.getScheduler(), core.getRouter(), callContext).start());
  }

  /**
   * Asks the voter named {@code leader} to hand over, if it leads. Returns how many voters
   * answered; {@link #getStatus} shows the effect.
   */
  public CompletableFuture<Integer> moveLeader(String leader) {
    return broadcastCall(
        ClientFrame.newBuilder().setMoveLeader(MoveLeader.newBuilder().setLeader(leader)));
  }

  /**
   * Asks the region's voters to prefer {@code clusterId} as the coordinator for {@code duration},
   * and returns how many do. The role moves once a majority of regions prefers it.
   */
  public CompletableFuture<Integer> moveCoordinator(int clusterId, Duration duration) {
    int seconds = (int) Math.min(duration.toSeconds(), Integer.MAX_VALUE);
    return broadcastCall(
        ClientFrame.newBuilder()
            .setMoveCoordinator(
                MoveCoordinator.newBuilder().setClusterId(clusterId).setDurationSeconds(seconds)));
  }

  /**
   * Adds to {@code equivocation} the configuration proofs that lead to its epoch from the genesis.
   * The votes remain a replica's claim until {@link EquivocationProof#verify} accepts them.
   */
  public CompletableFuture<EquivocationProof> exportEvidence(Equivocation equivocation) {
    return runCall(callContext -> core.getExporter().exportEvidence(callContext, equivocation));
  }

  /**
   * Returns the members of all clusters, learners included, as f + 1 voters see them. It needs no
   * quorum, and may be stale.
   */
  public CompletableFuture<Membership> getMembership() {
    return runCall(
        callContext ->
            MembershipPoll.start(core, callContext)
                .thenApply(AgreedMembership::view)
                .thenCompose(this::trySaveStateBefore));
  }

  /** Like {@link #getMembership}, but at or after a checkpoint, and with its freshness. */
  public CompletableFuture<Verified<AgreedMembership>> readMembership() {
    return runRead(
        (callContext, head) ->
            MembershipPoll.start(core, callContext)
                .thenApply(agreed -> new Verified<>(agreed, head)));
  }

  /**
   * Reads up to {@code maxCount} of a cluster's latest membership entries, newest first. The
   * history of a cluster that is not in the genesis ends with the topology entry that added it.
   */
  public CompletableFuture<Verified<List<EntryReceipt>>> getMembershipHistory(
      int clusterId, int maxCount) {
    ClientSettings.requireInRange("maxCount", maxCount, 1, Integer.MAX_VALUE);
    EntryList list = new EntryList.EpochChanges(clusterId);
    return runRead(
        (callContext, head) ->
            core.getReads()
                .readNewestEntries(callContext, head, list, 0, maxCount)
                .thenCompose(page -> readEarlierEntries(callContext, list, page, maxCount)));
  }

  /**
   * Extends {@code page} along the entries' links, since the voter that sent it chose its length.
   */
  private CompletableFuture<Verified<List<EntryReceipt>>> readEarlierEntries(
      CallContext callContext, EntryList list, Verified<List<EntryReceipt>> page, int maxCount) {
    List<EntryReceipt> entries = page.value();
    long position =
        entries.isEmpty()
            ? Entry.NO_POSITION
            : list.getPreviousPosition(entries.get(entries.size() - 1));
    if (position == Entry.NO_POSITION || entries.size() >= maxCount) {
      return CompletableFuture.completedFuture(
          page.withValue(entries.stream().limit(maxCount).toList()));
    }
    callContext.advanceSpreadOffset();
    return core.getReads()
        .readLinkedPage(callContext, list, position, 0, maxCount - entries.size())
        .thenApply(
            earlier -> Stream.concat(entries.stream(), earlier.value().entries().stream()).toList())
        .thenCompose(
            joined -> readEarlierEntries(callContext, list, page.withValue(joined), maxCount));
  }

  /** Reads a page of banks or accounts on which f + 1 voters agree, at or after the checkpoint. */
  public CompletableFuture<Verified<RegistryPage>> listRegistry(ListRegistry query) {
    return runRead(
        (callContext, head) ->
            callContext
                .repeatUntilPresent(
                    core.getScheduler(),
                    POLL_RETRY_NANOS,
                    () -> pollRegistry(callContext, head, query))
                .thenApply(page -> new Verified<>(page, head)));
  }

  private CompletableFuture<Optional<RegistryPage>> pollRegistry(
      CallContext callContext, Checkpoint head, ListRegistry query) {
    ClusterSession session = core.getRouter().findReadSession();
    if (session == null) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    int weakQuorumSize = session.getConfiguration().getWeakQuorumSize();
    List<RegistryPage> pages = new ArrayList<>();
    return VoterPoll.start(
            core.getScheduler(),
            callContext,
            session,
            ClientFrame.newBuilder().setListRegistry(query).setMinSize(head.size()),
            weakQuorumSize,
            (link, reply) -> {
              pages.add(reply.getRegistryPage());
              return Collections.frequency(pages, reply.getRegistryPage()) >= weakQuorumSize;
            })
        .thenApply(
            isDecided -> isDecided ? Optional.of(pages.get(pages.size() - 1)) : Optional.empty());
  }

  @Override
  Principal getPrincipal() {
    return principal;
  }

  private CompletableFuture<Integer> broadcastCall(ClientFrame.Builder call) {
    return runCall(
        callContext ->
            new StatusPoll(core.getScheduler(), core.getRouter(), callContext).broadcastCall(call));
  }

  private ClientFrame.Builder createCommandCall(SignedCommand command, boolean isDryRun) {
    ByteString bytes = UnsafeByteOperations.unsafeWrap(command.toEncodedCommand().bytes());
    return ClientFrame.newBuilder()
        .setSubmitCommand(
            SubmitCommand.newBuilder()
                .setCommand(bytes)
                .setDryRun(isDryRun)
                .setAllowIncompleteHistory(allowsIncompleteHistory));
  }

  private static CommandReceipt verifyCommandEntry(
      ClusterSession session, ProvenEntries answer, byte[] expectedBytes) {
    Certified<Checkpoint> checkpoint = session.verifyCheckpoint(answer.getCheckpoint());
    for (CallRange range : answer.getRangesList()) {
      Receipt proof = CheckpointVerifier.verifyRange(checkpoint, range, new ParentHashCache());
      for (EntryReceipt entry : EntryReceipt.listEntries(proof)) {
        if (entry instanceof CommandReceipt receipt
            && Arrays.equals(receipt.getEntry().getCommand().toBytes(), expectedBytes)) {
          return receipt;
        }
      }
    }
    throw new VerificationException("reply lacks the entry of the submitted command");
  }

  private <T> CompletableFuture<T> callReplica(
      ClientFrame.Builder call,
      boolean isProved,
      long failoverNanos,
      BiFunction<ClusterSession, ServerFrame, T> verifier) {
    FailoverCall.Exchange<T> exchange =
        new FailoverCall.Exchange<>() {
          @Override
          public ClientFrame.Builder createFrame(ClusterSession session) {
            return call.setMinSize(core.getTrustedState().getVerifiedSize())
                .setMinEpoch(session.getConfiguration().epoch());
          }

          @Override
          public T verifyReply(ClusterSession session, ServerFrame reply) {
            return verifier.apply(session, reply);
          }

          @Override
          public boolean isReplyProved() {
            return isProved;
          }
        };
    return runCall(
        callContext ->
            FailoverCall.start(
                    core.getScheduler(),
                    callContext,
                    core.getRouter()::findHomeSession,
                    failoverNanos,
                    exchange)
                .thenCompose(this::trySaveStateBefore));
  }

  private <T> CompletableFuture<T> trySaveStateBefore(T value) {
    return core.getTrustedState().save().handle((ignored, failure) -> value);
  }
}
