package io.kestrel.client;

import io.kestrel.client.internal.ConnectionCore;
import io.kestrel.client.internal.read.ContactReader;
import io.kestrel.client.internal.read.StatementPoll;
import io.kestrel.client.internal.session.CallContext;
import io.kestrel.client.internal.session.Failures;
import io.kestrel.client.internal.session.Principal;
import io.kestrel.client.internal.submission.OpenCall;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.batch.ConfigurationProof;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.receipt.Receipt;
import io.kestrel.protocol.receipt.ReceiptFile;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The calls that every kind of principal may make. Clients are thread-safe and hold no resources.
 */
public abstract sealed class PrincipalClient
    permits AccountReader, MailboxPrincipal, OperatorClient {
  final ConnectionCore core;
  final Duration timeout;

  PrincipalClient(ConnectionCore core, Duration timeout) {
    ClientSettings.validateTimeout(timeout);
    this.core = core;
    this.timeout = timeout;
  }

  abstract Principal getPrincipal();

  /** Returns the call of which this client's calls are steps, if any. */
  @Nullable OpenCall getOpenCall() {
    return null;
  }

  /**
   * Returns the timeout of this client's next call. Within a {@link BankCall}, it is at most the
   * time that remains.
   */
  public final Duration getTimeout() {
    OpenCall call = getOpenCall();
    if (call == null) {
      return timeout;
    }
    long remainingNanos = call.getDeadlineNanos() - core.getScheduler().getMonotonicNanos();
    return Duration.ofNanos(Math.max(0, Math.min(timeout.toNanos(), remainingNanos)));
  }

  /** Reads the ledger's size and root, and whether they may be stale. */
  public final CompletableFuture<Verified<Checkpoint>> getLedgerHead() {
    return runRead(
        (callContext, head) -> CompletableFuture.completedFuture(new Verified<>(head, head)));
  }

  /**
   * Advances the connection's verified ledger as {@link #getLedgerHead} does, and returns whether
   * it is now current. It returns no data of the ledger, so it needs no writable state file.
   */
  public final CompletableFuture<Boolean> refreshLedger() {
    return runCall(
            callContext ->
                core.getReads()
                    .readWithinLimits(
                        callContext,
                        head -> CompletableFuture.completedFuture(new Verified<>(head, head))))
        .thenApply(answer -> !answer.freshness().isStale());
  }

  /**
   * The same as {@link #getLedgerHead}, whose current answer also includes every transfer that the
   * home cluster had committed to a batch, even without a receipt.
   */
  public final CompletableFuture<Verified<Checkpoint>> getDrainedLedgerHead() {
    return getLedgerHead();
  }

  /** Returns the value of {@link #getLedgerHead}, for a caller that needs any certified prefix. */
  public final CompletableFuture<Checkpoint> getCheckpoint() {
    return getLedgerHead().thenApply(Verified::value);
  }

  /**
   * Adds to {@code receipt} the configuration proofs that lead to it from the genesis, so that
   * anybody can verify the result offline.
   */
  public final CompletableFuture<ReceiptFile> exportReceipt(EntryReceipt receipt) {
    return selectExportedProof(receipt)
        .thenCompose(
            proof -> runCall(callContext -> core.getExporter().exportReceipt(callContext, proof)));
  }

  /**
   * Exports {@code receipt} in a size that does not grow with the epochs. Once the configuration
   * proofs no longer fit, it omits them, and the verifier needs a {@code MembershipArchive}.
   */
  public final CompletableFuture<ReceiptFile> exportCompactReceipt(EntryReceipt receipt) {
    return selectExportedProof(receipt)
        .thenCompose(
            proof ->
                runCall(
                    callContext -> core.getExporter().exportCompactReceipt(callContext, proof)));
  }

  CompletableFuture<Receipt> selectExportedProof(EntryReceipt receipt) {
    return CompletableFuture.completedFuture(receipt.getProof());
  }

  /**
   * Reads a checkpoint that provably extends {@code prefix}. If the ledger has no such prefix, the
   * call fails with {@code NOT_FOUND}.
   */
  public final CompletableFuture<Verified<Checkpoint>> verifyPrefix(TreeHead prefix) {
    return runRead((callContext, head) -> core.getReads().readExtension(callContext, head, prefix));
  }

  /** Reads and verifies the proofs that lead from {@code trusted} to {@code lastEpoch}. */
  public final CompletableFuture<List<ConfigurationProof>> getConfigurationProofs(
      Configuration trusted, long lastEpoch) {
    ClientSettings.requireInRange("lastEpoch", lastEpoch, trusted.epoch(), Long.MAX_VALUE);
    return runCall(
        callContext -> core.getExporter().collectProofs(callContext, trusted, lastEpoch));
  }

  /** Reads the whole directory of banks. The connection fetches its entries only after a change. */
  public final CompletableFuture<Verified<Directory>> getDirectory() {
    return runRead(
        (callContext, head) ->
            core.getDirectoryReader()
                .readDirectory(new StatementPoll(core, callContext, head))
                .thenApply(directory -> new Verified<>(directory, head)));
  }

  /**
   * Reads the mailboxes and the banks' keys for messages.
   *
   * @param known an earlier result, which is returned if it is current, or {@link Contacts#EMPTY}
   */
  public final CompletableFuture<Verified<Contacts>> getContacts(Contacts known) {
    return runRead(
        (callContext, head) ->
            new ContactReader(new StatementPoll(core, callContext, head))
                .readContacts(known)
                .thenApply(contacts -> new Verified<>(contacts, head)));
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  final <T> CompletableFuture<T> runCall(Function<CallContext, CompletableFuture<T>> body) {
    // An answer that still waits for the topology at the deadline is returned without it.
    AtomicReference<Optional<T>> answer = new AtomicReference<>(Optional.empty());
    CompletableFuture<T> result =
        core.runCall(
            new CallContext(this::getPrincipal),
            getTimeout(),
            callContext ->
                body.apply(callContext)
                    .thenCompose(
                        value -> {
                          answer.set(Optional.of(value));
                          return core.getTopologyWait()
                              .awaitSavedTopology(callContext)
                              .thenApply(ignored -> value);
                        }),
            answer::get);
    OpenCall call = getOpenCall();
    if (call != null && call.hasKeys()) {
      call.getUnsentOutcome()
          .thenAccept(outcome -> result.completeExceptionally(createEndFailure(outcome)));
    }
    return result;
  }

  private static KestrelException createEndFailure(Outcome outcome) {
    return new KestrelException(
        outcome instanceof Outcome.Refused refused
            ? Failures.create(refused.code(), refused.detail())
            : Failures.create(ErrorCode.DEADLINE_EXCEEDED, "the read's call has ended"));
  }

  /**
   * Runs {@code body} with the checkpoint of a freshness check. Returns the answer only once a
   * restart can no longer take the client behind it.
   */
  final <T> CompletableFuture<Verified<T>> runRead(
      BiFunction<CallContext, Checkpoint, CompletableFuture<Verified<T>>> body) {
    return runCall(
        callContext ->
            core.getReads()
                .readWithinLimits(callContext, head -> body.apply(callContext, head))
                .thenCompose(answer -> core.saveStateBefore(callContext, answer)));
  }
}
