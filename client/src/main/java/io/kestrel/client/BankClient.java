package io.kestrel.client;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.internal.ConnectionCore;
import io.kestrel.client.internal.legacy.ResendCheck;
import io.kestrel.client.internal.legacy.ResendIndex;
import io.kestrel.client.internal.lookup.LookupResults;
import io.kestrel.client.internal.lookup.TransferReads;
import io.kestrel.client.internal.session.CallContext;
import io.kestrel.client.internal.session.Failures;
import io.kestrel.client.internal.session.Principal;
import io.kestrel.client.internal.settlement.ReturnSubmitter;
import io.kestrel.client.internal.submission.BankQueue;
import io.kestrel.client.internal.submission.OpenCall;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.receipt.AbsenceStatement;
import io.kestrel.protocol.receipt.SettlementQuery;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.Group;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.protocol.transfer.Transfer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Submits one bank's transfers, and reads its accounts. */
public final class BankClient extends AccountReader {
  public static final int MAX_LOOKUP_COUNT = AbsenceStatement.MAX_ID_COUNT;

  private final BankQueue bank;
  private final KeyPolicy keyPolicy;
  private final ResendCheck resendCheck;
  private final @Nullable OpenCall openCall;

  BankClient(
      ConnectionCore core,
      Duration timeout,
      BankQueue bank,
      KeyPolicy keyPolicy,
      ResendCheck resendCheck,
      @Nullable OpenCall openCall) {
    super(core, timeout);
    this.bank = bank;
    this.keyPolicy = keyPolicy;
    this.resendCheck = resendCheck;
    this.openCall = openCall;
  }

  public int getBankId() {
    return bank.getBankId();
  }

  /** Returns the current key, for messages to other banks. */
  public BankSigner getSigner() {
    return new BankSigner(core.getSigning(), core.getGenesis(), getPrincipal());
  }

  /** Returns a client of the same bank whose calls have another deadline. */
  public BankClient withTimeout(Duration timeout) {
    return new BankClient(core, timeout, bank, keyPolicy, resendCheck, openCall);
  }

  /**
   * Returns a client of the same bank that applies the bank's key policy. With {@code UETR_ONLY},
   * the alternate ID beside a UETR is a reused {@code TxId}, which is not recorded. If an earlier
   * release paid under that {@code TxId} alone, a new UETR is refused with {@code ID_AMBIGUOUS}.
   */
  public BankClient withKeyPolicy(KeyPolicy newKeyPolicy) {
    return new BankClient(
        core, timeout, bank, requireNonNull(newKeyPolicy, "keyPolicy"), resendCheck, openCall);
  }

  /**
   * Returns a client of the same bank that compares each transfer with an unrecorded UETR and
   * {@code TxId} with {@code indexFile}, which {@code kestrel bank migrate} writes. A possible
   * resend is refused with {@code ID_AMBIGUOUS}; without the file, every such transfer is. A bank
   * that started migrated needs none.
   */
  public BankClient withResendIndex(Path indexFile) {
    ResendIndex index =
        new ResendIndex(
            requireNonNull(indexFile, "indexFile"), core.getSigning().networkId(), getBankId());
    return new BankClient(
        core,
        timeout,
        bank,
        keyPolicy,
        new ResendCheck(index, resendCheck.isConfirmedNew()),
        openCall);
  }

  /**
   * Returns a client of the same bank that skips the comparison of {@link #withResendIndex}. The
   * caller states that its transfers resend no payment from before the bank's migration under a new
   * UETR or {@code TxId}.
   */
  public BankClient withConfirmedNew() {
    return new BankClient(
        core, timeout, bank, keyPolicy, new ResendCheck(resendCheck.index(), true), openCall);
  }

  /**
   * Begins a call that reads before it submits {@code keys}. Its deadline is this client's timeout
   * from now. A key that is not yet known may be omitted if the connection has a state file.
   */
  public BankCall beginCall(Collection<UUID> keys) {
    OpenCall call =
        core.getSubmittingCalls().beginCall(bank, keys, computeDeadlineNanos(), openCall);
    return new BankCall(new BankClient(core, timeout, bank, keyPolicy, resendCheck, call), call);
  }

  /** Runs {@code steps}, which read and then submit {@code keys}, as one {@link BankCall}. */
  public CompletableFuture<Outcome> submitAfterReads(
      Collection<UUID> keys, Function<BankClient, CompletableFuture<Outcome>> steps) {
    return beginCall(keys).runSteps(steps, outcome -> outcome);
  }

  /**
   * Returns a client for one run of many transfers, such as a file. Each has its own deadline, but
   * none is sent if a process of the state file has refused its ID to another caller since now.
   * That does not apply to cancellations, which move no money.
   */
  public BankClient beginRun() {
    try (BankCall call = withTimeout(ClientSettings.MAX_TIMEOUT).beginCall(List.of())) {
      return call.getClient().withTimeout(timeout);
    }
  }

  private long computeDeadlineNanos() {
    long deadlineNanos = core.getScheduler().getMonotonicNanos() + timeout.toNanos();
    return openCall == null || deadlineNanos - openCall.getDeadlineNanos() < 0
        ? deadlineNanos
        : openCall.getDeadlineNanos();
  }

  /**
   * Submits a transfer, and retries it until it has an outcome or the deadline passes. The future
   * never fails, and cancelling it does not stop the transfer. Transfers that are open at the same
   * time may be recorded in any order.
   *
   * @throws IllegalArgumentException if no request can hold {@code transfer}, as for a leg, or if a
   *     key is {@linkplain PaymentKeys#requireUnreserved reserved}
   */
  public CompletableFuture<Outcome> submit(Transfer transfer) {
    return submitTransfer(transfer, /* isResubmission= */ false);
  }

  /**
   * Like {@link #submit}, for a payment, a reservation or a cancellation whose UUID may also be
   * written as a {@code TxId}, without hyphens. It first links the transfer's keys to a payment
   * under another spelling, which costs a current read.
   *
   * @param transactionId the text of the transfer's {@code TxId}, or null if it has none
   */
  public CompletableFuture<Outcome> submitWithSpellings(
      Transfer transfer, @Nullable String transactionId) {
    requireSubmittable(requireNonNull(transfer, "transfer"));
    List<UUID> keys = new PaymentKeys(transfer.id(), transfer.alternateId()).toList();
    String recordedTxId = keyPolicy == KeyPolicy.UETR_ONLY ? null : transactionId;
    List<UuidSpellings> spellings =
        Stream.concat(
                keys.stream()
                    .limit(keyPolicy == KeyPolicy.UETR_ONLY ? 1 : keys.size())
                    .map(UuidSpellings::createForUuid),
                UuidSpellings.listForTransactionId(recordedTxId).stream())
            .toList();
    return submitAfterReads(
        keys,
        client ->
            client
                .recordLinks(spellings)
                .thenCompose(
                    failure ->
                        failure
                            .map(CompletableFuture::completedFuture)
                            .orElseGet(() -> client.submit(transfer)))
                .thenCompose(
                    outcome ->
                        UuidSpellings.linkAfterOutcome(
                            outcome,
                            UuidSpellings.listOmittedUuids(keys, recordedTxId),
                            client::recordLinks)));
  }

  private CompletableFuture<Optional<Outcome>> recordLinks(List<UuidSpellings> spellings) {
    return UuidSpellings.recordLinks(
        spellings,
        keys -> findEntries(keys).thenApply(Verified::value),
        withKeyPolicy(KeyPolicy.UETR_AND_TX_ID).withConfirmedNew()::submit);
  }

  /**
   * Like {@link #submit}, for a transfer that is built from data which can become outdated, such as
   * the {@link Directory}. A request for it is signed only while {@code sendCondition} holds.
   * Otherwise it is refused with {@code BEHIND}, once no earlier request can record it.
   *
   * @param sendCondition runs on the connection's thread, and must neither block nor throw
   */
  public CompletableFuture<Outcome> submitWhile(Transfer transfer, BooleanSupplier sendCondition) {
    requireSubmittable(requireNonNull(transfer, "transfer"));
    requireNonNull(sendCondition, "sendCondition");
    long deadlineNanos = computeDeadlineNanos();
    return core.getAddedIdLinker()
        .submitLinked(
            getBankId(),
            markDerivedId(transfer),
            keyPolicy,
            resendCheck,
            (linked, policy, check) ->
                core.getSubmitter()
                    .submitWhile(
                        bank, linked, policy, check, deadlineNanos, sendCondition, openCall));
  }

  /**
   * Submits a transfer that a client with another state, or with none, may have sent before. The
   * outcome is unknown wherever that of {@link #submit} would be refused.
   */
  public CompletableFuture<Outcome> resubmit(Transfer transfer) {
    return submitTransfer(transfer, /* isResubmission= */ true);
  }

  /**
   * Records all of {@code keys} as cancelled, unless a payment has one of them. Call it before
   * paying in another way, and repeat it until the outcome is saved or a conflict. Both are final
   * for every client of the bank. A saved receipt is the cancellation's, with the result {@code
   * CANCELLED}, or else the payment's. The bank must have migrated.
   */
  public CompletableFuture<Outcome> cancelTransfer(PaymentKeys keys) {
    return submit(
        Transfer.createCancellation(keys.id(), keys.alternateId())
            .withDerivedId(keys.hasDerivedId()));
  }

  /** Cancels a payment that has no alternate ID; see {@link #cancelTransfer(PaymentKeys)}. */
  public CompletableFuture<Outcome> cancelTransfer(UUID id) {
    return submit(Transfer.createCancellation(id, null));
  }

  /**
   * Cancels the keys of {@code transfer}; see {@link #cancelTransfer(PaymentKeys)}. A recorded
   * payment or reservation with other content is a conflict.
   */
  public CompletableFuture<Outcome> cancelTransfer(Transfer transfer) {
    requireUnreservedKeys(transfer);
    long deadlineNanos = computeDeadlineNanos();
    return core.getAddedIdLinker()
        .submitLinked(
            getBankId(),
            markDerivedId(transfer),
            keyPolicy,
            resendCheck,
            (linked, policy, check) ->
                core.getSubmitter().cancel(bank, linked, policy, check, deadlineNanos, openCall));
  }

  /** Reads the bank's migration and key policy. */
  public CompletableFuture<Verified<BankIdentity>> getIdentity() {
    return readBankIdentity(getBankId())
        .thenApply(
            identity -> {
              if (identity.value().migrationPosition() == 0) {
                bank.markStartedMigrated();
              }
              if (identity.value().isMigrated()) {
                bank.markMigrationVerified();
              }
              return identity;
            });
  }

  /**
   * Migrates the bank, if it has not migrated, and sets its key policy, if it has none. From then
   * on its programs of releases before 0.4.0 cannot submit. After a failure, call it again.
   *
   * @return the identity, whose policy is that of the first call by any client
   */
  public CompletableFuture<Verified<BankIdentity>> migrateBank(KeyPolicy keyPolicy) {
    requireNonNull(keyPolicy, "keyPolicy");
    if (openCall != null) {
      return migrateIfNeeded(keyPolicy);
    }
    try (BankCall call = beginCall(List.of())) {
      return call.getClient().migrateIfNeeded(keyPolicy);
    }
  }

  /**
   * Does the same for a program that has not been told the bank's policy, before its first {@code
   * TxId}. Fails with {@code NOT_MIGRATED} if {@link #requiresExplicitKeyPolicy}.
   */
  public CompletableFuture<Verified<BankIdentity>> setDefaultKeyPolicy(KeyPolicy keyPolicy) {
    return requiresExplicitKeyPolicy()
        ? CompletableFuture.failedFuture(
            createFailure(
                ErrorCode.NOT_MIGRATED,
                "bankId=%d has no key policy, and a recovery may have voided its choice; run 'kestrel bank migrate', with --uetr-only if the bank reuses its TxIds"
                    .formatted(getBankId())))
        : migrateBank(keyPolicy);
  }

  /**
   * Records again each ID that a resend with this state file added to a payment, if a recovery has
   * voided that entry and the payment is recorded. Until then, a client with another state file
   * would pay under that ID. It moves no money. After a failure, call it again.
   */
  public CompletableFuture<Void> restoreAddedIds() {
    List<Transfer> links = core.getAddedIdLinker().listLinkCancellations(getBankId());
    BankClient client = withKeyPolicy(KeyPolicy.UETR_AND_TX_ID).withConfirmedNew();
    int pageSize = MAX_LOOKUP_COUNT / Transfer.MAX_KEY_COUNT;
    CompletableFuture<Void> result = CompletableFuture.completedFuture(null);
    for (int start = 0; start < links.size(); start += pageSize) {
      List<Transfer> page = links.subList(start, Math.min(links.size(), start + pageSize));
      result = result.thenCompose(ignored -> client.submitMissingLinks(page));
    }
    return result;
  }

  private CompletableFuture<Void> submitMissingLinks(List<Transfer> links) {
    List<UUID> keys =
        links.stream()
            .flatMap(link -> Stream.of(link.id(), link.alternateId()))
            .distinct()
            .toList();
    return findEntries(keys)
        .thenApply(BankClient::requireCurrentEntries)
        .thenCompose(
            entries ->
                CompletableFuture.allOf(
                    links.stream()
                        .filter(
                            link ->
                                entries.containsKey(link.id())
                                    != entries.containsKey(link.alternateId()))
                        .map(link -> submit(link).thenAccept(BankClient::requireRecordedLink))
                        .toArray(CompletableFuture[]::new)));
  }

  /** A stale ledger may lack a payment whose added ID must be restored. */
  private static <T> T requireCurrentEntries(Verified<T> entries) {
    if (entries.freshness().isStale()) {
      throw createFailure(
          ErrorCode.BEHIND, "no quorum has confirmed the ledger; restore the added IDs again");
    }
    return entries.value();
  }

  private static void requireRecordedLink(Outcome outcome) {
    if (outcome instanceof Outcome.Refused refused) {
      throw createFailure(refused.code(), refused.detail());
    }
    if (outcome instanceof Outcome.Unknown unknown) {
      throw createFailure(
          ErrorCode.DEADLINE_EXCEEDED, "an added ID has no receipt: " + unknown.detail());
    }
  }

  /** Returns whether a recovery may have voided the bank's choice of a key policy. */
  public boolean requiresExplicitKeyPolicy() {
    return core.getGenesis().suspendsRecoveredBanks();
  }

  private CompletableFuture<Verified<BankIdentity>> migrateIfNeeded(KeyPolicy keyPolicy) {
    return getIdentity()
        .thenCompose(
            identity ->
                identity.value().keyPolicy() == null
                    ? submitMigration(identity, keyPolicy).thenCompose(this::confirmMigration)
                    : CompletableFuture.completedFuture(identity));
  }

  private CompletableFuture<Outcome> submitMigration(
      Verified<BankIdentity> identity, KeyPolicy keyPolicy) {
    int rulesVersion = identity.value().rulesVersion();
    if (!new Rules(rulesVersion).hasPaymentIdentity()) {
      throw createFailure(
          ErrorCode.NOT_MIGRATED,
          "rulesVersion=%d, expected at least 4; the operators must activate it first"
              .formatted(rulesVersion));
    }
    // A failed attempt changes the root, so the next one has a new ID.
    UUID id =
        PaymentKeys.deriveKey(
            "migration", keyPolicy.getName() + "," + identity.checkpoint().root());
    return submit(Transfer.createMigration(id, keyPolicy));
  }

  private CompletableFuture<Verified<BankIdentity>> confirmMigration(Outcome outcome) {
    if (outcome instanceof Outcome.Refused refused) {
      throw createFailure(refused.code(), refused.detail());
    }
    if (!(outcome instanceof Outcome.Saved saved)) {
      throw createFailure(
          ErrorCode.DEADLINE_EXCEEDED,
          "the migration has no receipt, and may still take effect; migrate again");
    }
    ResultCode result = saved.receipt().getResult();
    if (!result.isSuccess() && result != ResultCode.ALREADY_MIGRATED) {
      throw createFailure(
          ErrorCode.PERMISSION_DENIED, "the migration failed with result=" + result.getName());
    }
    return getIdentity();
  }

  private static KestrelException createFailure(ErrorCode code, String message) {
    return new KestrelException(Failures.create(code, message));
  }

  private CompletableFuture<Outcome> submitTransfer(Transfer stated, boolean isResubmission) {
    Transfer transfer = markDerivedId(requireNonNull(stated, "transfer"));
    requireSubmittable(transfer);
    long deadlineNanos = computeDeadlineNanos();
    return core.getAddedIdLinker()
        .submitLinked(
            getBankId(),
            transfer,
            keyPolicy,
            resendCheck,
            (linked, policy, check) ->
                core.getSubmitter()
                    .submit(bank, linked, policy, check, deadlineNanos, isResubmission, openCall));
  }

  /** The key of a {@code TxId} is no UETR, also if the caller has not copied that flag. */
  private static Transfer markDerivedId(Transfer transfer) {
    return transfer.hasUetr() && PaymentKeys.hasTransactionIdOfUuid(transfer)
        ? transfer.withDerivedId(true)
        : transfer;
  }

  private static void requireUnreservedKeys(Transfer transfer) {
    PaymentKeys.requireUnreserved(transfer.id());
    if (transfer.alternateId() != null) {
      PaymentKeys.requireUnreserved(transfer.alternateId());
    }
  }

  /** A transfer that no request can hold would fail the transfers that share its request. */
  private static void requireSubmittable(Transfer transfer) {
    requireUnreservedKeys(transfer);
    if (!transfer.getKind().isSubmitted()) {
      throw new IllegalArgumentException(
          "kind=" + transfer.getKind().getName() + ", expected one that banks submit");
    }
  }

  /**
   * Looks up a payment of this bank by its ID or alternate ID. If that ID was in a conflict, the
   * receipt is of its duplicate entry, by which no money moved. An empty answer is certified by f +
   * 1 voters, but a submission that is still open, or ended as unknown, may record the ID
   * afterwards.
   */
  public CompletableFuture<Verified<Optional<TransferReceipt>>> findTransfer(UUID id) {
    return findBankTransfer(bank.getBankId(), id);
  }

  /** Does what {@link #findTransfer} does for at most {@link #MAX_LOOKUP_COUNT} IDs. */
  public CompletableFuture<Verified<Map<UUID, TransferReceipt>>> findTransfers(List<UUID> ids) {
    return findPayments(getBankId(), ids, LookupResults::findReceipt);
  }

  /**
   * Like {@link #findTransfers}, but gives {@link Outcome.Saved}, or {@link Outcome.Conflict} with
   * the receipt of the other payment.
   */
  public CompletableFuture<Verified<Map<UUID, Outcome>>> findOutcomes(List<UUID> ids) {
    return findPayments(getBankId(), ids, LookupResults::findOutcome);
  }

  /**
   * Finds the entry that recorded each ID. That need not be a payment's outcome, which {@link
   * PaymentResolver} derives from such entries.
   */
  public CompletableFuture<Verified<Map<UUID, TransferReceipt>>> findEntries(List<UUID> ids) {
    List<UUID> keys = copyLookupIds(ids);
    LookupResults results = new LookupResults();
    return runRead(
        (callContext, head) ->
            TransferReads.decideInOnePrefix(
                    head,
                    results,
                    prefix ->
                        core.getTransferReads()
                            .decideKeys(callContext, prefix, getBankId(), keys, results))
                .thenApply(answer -> answer.withValue(results.getEntries())));
  }

  /**
   * Like {@link #findEntries}, within the bank's region. An absence covers only the ledger that the
   * connection has verified, by any earlier read or receipt.
   */
  public CompletableFuture<Map<UUID, TransferReceipt>> findEntriesInRegion(List<UUID> ids) {
    List<UUID> keys = copyLookupIds(ids);
    return runCall(callContext -> core.getTransferReads().pollKeys(callContext, getBankId(), keys))
        .thenApply(LookupResults::getEntries);
  }

  /**
   * Finds the entry by which the payment {@code key} of {@code payerBankId} credited this bank. For
   * a reservation that is its commit, so each payment has at most one, and the feed has the same.
   * The answer is empty while the reservation is open, and if it ended unpaid.
   */
  public CompletableFuture<Verified<Optional<TransferReceipt>>> findCredit(
      int payerBankId, UUID key) {
    SettlementQuery query = createIncomingQuery(payerBankId, key);
    return runSettlementRead(reader -> reader.findCredit(query));
  }

  SettlementQuery createIncomingQuery(int payerBankId, UUID key) {
    ClientSettings.requireInRange("payerBankId", payerBankId, 0, Integer.MAX_VALUE);
    return new SettlementQuery.IncomingPayment(
        payerBankId, requireNonNull(key, "key"), getBankId());
  }

  /**
   * Finds the settled payment or the reservation to this bank that {@code payerBankId} made under
   * the ID or alternate ID {@code key}, also if a resend added that. For a payment from before this
   * bank's migration it may give a credit copy. It needs only this bank's region. A reservation is
   * no credit; see {@link #findCredit}.
   */
  public CompletableFuture<Verified<Optional<TransferReceipt>>> findIncomingPayment(
      int payerBankId, UUID key) {
    SettlementQuery query = createIncomingQuery(payerBankId, key);
    return runSettlementRead(reader -> reader.findIncomingPayment(query));
  }

  /**
   * Like {@link #findIncomingPayment}, for the payer with the lowest ID from {@code
   * firstPayerBankId} on that has such a payment. It gives the payer's own entry instead of a
   * credit copy.
   */
  public CompletableFuture<Verified<Optional<TransferReceipt>>> findNextIncomingPayment(
      int firstPayerBankId, UUID key) {
    SettlementQuery query = createNextIncomingQuery(firstPayerBankId, key);
    return runSettlementRead(reader -> reader.findIncomingPayment(query));
  }

  SettlementQuery createNextIncomingQuery(int firstPayerBankId, UUID key) {
    ClientSettings.requireInRange("firstPayerBankId", firstPayerBankId, 0, Integer.MAX_VALUE);
    return new SettlementQuery.NextIncomingPayment(
        firstPayerBankId, requireNonNull(key, "key"), getBankId());
  }

  /** Returns the reads that wait for no other region, with this client's deadline. */
  public RegionalReader getRegionalReader() {
    return new RegionalReader(this);
  }

  /**
   * Fails with the reason unless a transfer would be sent now: the home region takes writes, its
   * voters accept the bank and its key, and the client's state can be saved. It records nothing.
   */
  public CompletableFuture<Void> checkWritable() {
    return runCall(callContext -> core.getSubmitter().checkWritable(callContext, bank))
        .thenAccept(isWritable -> {});
  }

  /**
   * Holds the amount of {@code payment} until the payee's bank commits or rejects it, or until
   * {@code deadline}. The result {@code RESERVED} means that it is held, and not yet paid.
   */
  public CompletableFuture<Outcome> createReservation(Transfer payment, Instant deadline) {
    return submit(payment.withAction(new Action.Reservation(deadline.toEpochMilli())));
  }

  /**
   * As the payee's bank, takes {@code amount} of a reservation and releases the rest.
   *
   * @param id a new ID of this bank, to be reused in retries
   */
  public CompletableFuture<Outcome> commitReservation(
      UUID id, TransferReceipt reservation, long amount) {
    return submit(reservation.getEntry().createCommit(reservation.getPosition(), id, amount));
  }

  /**
   * As the payee's bank, releases a reservation. That succeeds with the result {@code REJECTED}.
   */
  public CompletableFuture<Outcome> rejectReservation(UUID id, TransferReceipt reservation) {
    return submit(reservation.getEntry().createRejection(reservation.getPosition(), id));
  }

  /** Returns a group for the other debited banks to sign, and this one to submit. Sends nothing. */
  public GroupProposal proposeGroup(UUID id, List<Group.Leg> legs, Instant expiry) {
    return new GroupProposal(
        core.getSigning().networkId(),
        getBankId(),
        id,
        new Group(expiry.toEpochMilli(), legs, List.of()));
  }

  /**
   * Authorizes the debits of this bank in {@code proposal}, irrevocably until its expiry. Sends
   * nothing.
   *
   * @throws IllegalArgumentException as {@link GroupProposal#verifySignatures} does
   */
  public CompletableFuture<GroupProposal> signGroup(GroupProposal received) {
    GroupProposal proposal = received.renewAfterRecovery(core.getGenesis());
    proposal.verifySignatures(core.getSigning());
    Principal principal = getPrincipal();
    PublicKey key = core.getSigner(principal).getPublicKey();
    Hash termsHash = proposal.computeTermsHash();
    return core.runCall(
        new CallContext(this::getPrincipal),
        getTimeout(),
        callContext ->
            CompletableFuture.completedFuture(
                proposal.withSignature(
                    getBankId(), key, principal.sign(core.getSigning(), Domain.GROUP, termsHash))),
        Optional::empty);
  }

  /**
   * Submits a group. With the result {@code GROUP_SETTLED} every leg moved its amount, and with any
   * other none did. One with signatures from before a recovery is only looked up, and the future
   * fails with {@code ROLLED_BACK} unless the recovery has kept it.
   *
   * @throws IllegalArgumentException if the proposal names another submitter or network, or has an
   *     invalid signature
   */
  public CompletableFuture<Outcome> submitGroup(GroupProposal proposal) {
    if (proposal.submitterBankId() != getBankId()) {
      throw new IllegalArgumentException(
          "the group has submitterBankId=%d, expected this bank's ID %d"
              .formatted(proposal.submitterBankId(), getBankId()));
    }
    if (proposal.isFromBeforeRecovery(core.getGenesis())
        && !proposal.group().coSignatures().isEmpty()) {
      return getGroupStatus(proposal).thenApply(status -> requireKeptGroup(status.value()));
    }
    proposal.renewAfterRecovery(core.getGenesis()).verifySignatures(core.getSigning());
    return submit(Transfer.createGroup(proposal.id(), proposal.group()));
  }

  private static Outcome requireKeptGroup(GroupStatus status) {
    return new Outcome.Saved(
        status
            .receipt()
            .orElseThrow(
                () ->
                    new KestrelException(
                        Failures.create(
                            ErrorCode.ROLLED_BACK,
                            "the group was signed before a recovery that has not kept it; have the"
                                + " debited banks sign it again"))));
  }

  /**
   * Pays back {@code amount} of the settled transfer to this bank at {@code originalPosition}. It
   * reads the earlier returns first. The future fails, and this call sent nothing, if the position
   * has no such transfer. An outage, a transient failure of a read or the deadline gives an
   * outcome, as in {@link #submit}.
   *
   * @param id a new ID of this bank, to be reused in retries
   */
  public CompletableFuture<Outcome> returnTransfer(
      UUID id, long originalPosition, long amount, byte[] reference) {
    return returnTransfer(id, originalPosition, amount, reference, 0);
  }

  /**
   * Does the same for a position that was read at {@code recoveryCount}; see {@link
   * #checkPosition}.
   */
  public CompletableFuture<Outcome> returnTransfer(
      UUID id, long originalPosition, long amount, byte[] reference, int recoveryCount) {
    ReturnSubmitter.Order order =
        new ReturnSubmitter.Order(id, originalPosition, amount, reference);
    BankCall call = beginCall(List.of(id));
    return call.runSteps(
        client ->
            checkPosition(originalPosition, recoveryCount)
                .thenCompose(
                    ignored ->
                        core.getReturnSubmitter()
                            .submitReturn(
                                client,
                                order,
                                client.getRegionalReader()::readReturns,
                                call::reportRecorded)),
        outcome -> outcome);
  }

  /** Opens the bank's feed at {@code firstPosition}. Use one feed per bank and connection. */
  public Feed openFeed(long firstPosition) {
    return openFeed(firstPosition, 0);
  }

  /**
   * Does the same for a position that was read at {@code recoveryCount}; see {@link
   * #checkPosition}.
   */
  public Feed openFeed(long firstPosition, int recoveryCount) {
    return openBankFeed(bank.getBankId(), firstPosition, recoveryCount);
  }

  /**
   * Signs with another of the bank's registered keys from now on. Requests that are in flight keep
   * their signature, so revoke the old key only once they have an outcome.
   */
  public void rotateKey(int keyId, Signer signer) {
    bank.setPrincipal(core.addBankPrincipal(bank.getBankId(), keyId, signer));
  }

  @Override
  @Nullable OpenCall getOpenCall() {
    return openCall;
  }

  @Override
  boolean mayHaveHistory() {
    return bank.mayHaveHistory();
  }

  @Override
  Principal getPrincipal() {
    return bank.getPrincipal();
  }
}
