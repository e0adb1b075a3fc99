package io.kestrel.ledger;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.InvariantViolation;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SignatureScheme;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.directory.DirectoryEntry;
import io.kestrel.protocol.entry.CommandEntry;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.EntryOrigin;
import io.kestrel.protocol.entry.MembershipEntry;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.genesis.Recovery;
import io.kestrel.protocol.genesis.RecoverySignatures;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.transfer.RequestHeader;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Executes ordered batches and appends their entries. The state is a function of the genesis and
 * the entries alone, so an auditor can replay it. Confined to one thread; the values that it
 * returns are immutable.
 */
public final class Ledger extends LedgerReader {
  /** Bounds the time that expiries add to a cut. */
  static final int MAX_EXPIRIES_PER_CUT = 512;

  private SigningContext signing;
  private final EntrySink entries;
  private final Registry registry = new Registry();
  private final TransferExecutor transfers;
  private FinalDecisions finalDecisions;
  private Governance governance;

  /** The size from which this network's batches execute; above 0 after a recovery. */
  private final long firstSize;

  private long size;
  private long membershipVersion;
  private int cutExpiryCount;
  private boolean hasExpiryBacklog;

  /** The origin of the current cut's last command. Only a command makes a topology change due. */
  private @Nullable EntryOrigin lastCommandOrigin;

  /** That command's {@link CommandEntry#getMinNetworkTimeMillis}. */
  private long lastCommandNetworkTimeMillis;

  /** The newest chain time seen, for dry runs only. */
  private long latestTimestampMillis;

  /** Creates the ledger at size 0. */
  public Ledger(Genesis genesis, SignatureScheme scheme, EntrySink entries) {
    UnsupportedRulesException.requireSupported(genesis.getRulesVersion(), 0);
    this.signing = new SigningContext(scheme, genesis.getNetworkId());
    Recovery recovery = genesis.findRecovery();
    this.firstSize = recovery == null ? 0 : recovery.prefix().size();
    this.entries = entries;
    this.transfers = new TransferExecutor(registry, entries);
    this.finalDecisions = new FinalDecisions(genesis.getRulesVersion());
    this.governance = Governance.createFromGenesis(genesis);
  }

  /**
   * Executes a certified batch: its transfers, its commands, then its change of epoch.
   *
   * @return the position of its first entry, after any expiries; the entries of its requests follow
   *     consecutively
   */
  public long executeBatch(BatchHeader header, Payload payload) {
    return executeBatch(header, payload, 0, 0);
  }

  /**
   * Does the same at {@code networkTimeMillis}. Reservations with an earlier deadline expire first,
   * and commands with an earlier expiry are dropped.
   *
   * @param latestTimeMillis the batch's timestamp, less the proved lead of its region's clocks
   */
  public long executeBatch(
      BatchHeader header, Payload payload, long networkTimeMillis, long latestTimeMillis) {
    if (registry.reservations.isExpiryDue(networkTimeMillis)) {
      expireReservations(EntryOrigin.fromHeader(header), networkTimeMillis);
    }
    long firstPosition = size;
    latestTimestampMillis = Math.max(latestTimestampMillis, header.timestampMillis());
    if (!payload.hasLedgerRecords()) {
      return firstPosition;
    }
    EntryOrigin origin = EntryOrigin.fromHeader(header);
    if (!isCurrentEpoch(origin)) {
      throw new InvariantViolation(
          "batch at height=%d has origin=%s, expected the executed epoch of an active cluster"
              .formatted(header.height(), origin));
    }
    size =
        transfers.executeRequests(
            getRules(),
            origin,
            networkTimeMillis,
            latestTimeMillis,
            removeVoidRequests(payload).requests(),
            size);
    Configuration nextConfiguration = payload.nextConfiguration();
    for (EncodedCommand command : payload.commands()) {
      // Voters reject a withdrawal beside the end of its epoch, but execution does not rely on
      // that.
      if (nextConfiguration == null
          || !getRules().hasAlternativeDecisions()
          || Withdrawals.findClusterId(command) != origin.clusterId()) {
        executeCommand(origin, command, networkTimeMillis, payload.maxStateBytes());
      }
    }
    if (nextConfiguration != null && !changeEpoch(origin, nextConfiguration)) {
      throw new InvariantViolation(
          "batch at height=%d with origin=%s has a next configuration that was not decided"
              .formatted(header.height(), origin));
    }
    return firstPosition;
  }

  @Override
  public long getMoveCount() {
    return registry.banks.getMoveCount();
  }

  /** Ends a cut. Returns true if the topology changed, which ends the network epoch. */
  public boolean finishCut() {
    hasExpiryBacklog = cutExpiryCount == MAX_EXPIRIES_PER_CUT;
    cutExpiryCount = 0;
    EntryOrigin origin = lastCommandOrigin;
    lastCommandOrigin = null;
    if (origin == null || !RegionRules.isTopologyChangeDue(governance)) {
      return false;
    }
    Governance draft = governance.createDraft();
    appendEntry(RegionRules.changeTopology(draft, registry.banks, origin, size), draft);
    correctLimitDays(size - 1, origin);
    return true;
  }

  /**
   * Returns why execution would drop {@code encoded} now, or null if it would become an entry. The
   * caller checks the expiry, against the time of the chain that is to order it.
   */
  public @Nullable CommandError findCommandError(EncodedCommand encoded) {
    return findCommandError(encoded, latestTimestampMillis);
  }

  /**
   * Returns why the operations of {@code command} would fail now, or null. It ignores the sequence
   * number and needs no signature, so operators can check a command before they collect any.
   */
  public @Nullable CommandError findOperationError(Command command) {
    try {
      CommandAuthenticator.requireRules(governance, command);
    } catch (CommandRejection rejection) {
      return rejection.toError(0);
    }
    CommandExecution execution = createExecution(command, latestTimestampMillis);
    CommandError error = execution.applyOperations();
    execution.rollBack();
    return error;
  }

  /**
   * Returns an error if {@code command} would make a pending removal wait without end, or take a
   * voter's last key under rules version 1; else null. Execution accepts such a command before
   * rules version 3.
   */
  public @Nullable CommandError findRemovalConflict(Command command) {
    if (!(command.scope() instanceof Scope.RegionScope(int clusterId))) {
      return null;
    }
    CommandExecution execution = createExecution(command, latestTimestampMillis);
    boolean isApplied = execution.applyOperations() == null;
    execution.rollBack();
    ClusterState before = findCluster(clusterId);
    if (!isApplied || before == null) {
      return null;
    }
    ClusterState after = execution.getDraftCluster(clusterId);
    CommandError error = PendingRemovals.findNewConflict(before, after);
    return error == null && !getRules().hasAlternativeDecisions()
        ? Version1ConfigurationRules.findKeyShortage(before, after)
        : error;
  }

  /**
   * Captures the state after {@link #finishCut}, at the cost of one reference per 16 accounts.
   * Until {@link #releaseSnapshot}, execution copies each page of accounts that it changes.
   */
  public LedgerSnapshot captureSnapshot() {
    return new LedgerSnapshot(size, governance, registry.capture());
  }

  /** Ends the life of a snapshot from {@link #captureSnapshot}, which nobody may read again. */
  public void releaseSnapshot(LedgerSnapshot snapshot) {
    registry.release(snapshot.registry);
  }

  /** Replaces the state. The caller resets the entry store to the snapshot's size. */
  public void restore(LedgerSnapshot snapshot) {
    UnsupportedRulesException.requireSupported(snapshot.getRulesVersion(), snapshot.getSize());
    size = snapshot.getSize();
    governance = snapshot.governance;
    finalDecisions.onRestored(governance);
    registry.restore(snapshot.registry);
    cutExpiryCount = 0;
    lastCommandOrigin = null;
    membershipVersion++;
  }

  /**
   * Returns whether no batch may execute until a snapshot with the recovered prefix is restored.
   */
  public boolean lacksRecoveredPrefix() {
    return size < firstSize;
  }

  /**
   * Continues in the network of {@code genesis}, whose recovery must name the current state. Banks,
   * accounts and certified ID runs stay. The rules, operators and regions are those of {@code
   * genesis}.
   *
   * @throws VerificationException if the recovery is of another state, or its operators have not
   *     signed
   */
  public void applyRecovery(Genesis genesis) {
    Recovery recovery = requireNonNull(genesis.findRecovery());
    LedgerSnapshot state = captureSnapshot();
    Hash stateHash = state.computeRecoveryHash();
    releaseSnapshot(state);
    if (!stateHash.equals(recovery.stateHash())
        || !state.getNetworkOperators().equals(recovery.operators())
        || getClusters().size() != recovery.successors().size()) {
      throw new VerificationException(
          "the recovery has stateHash=%s, expected %s with the operators and regions of that state"
              .formatted(recovery.stateHash(), stateHash));
    }
    RecoverySignatures.verifyThreshold(signing.scheme(), genesis);
    UnsupportedRulesException.requireSupported(genesis.getRulesVersion(), size);
    for (Bank bank : listBanks()) {
      int clusterId = recovery.successors().get(bank.homeClusterId()).clusterId();
      registry.banks.putBank(bank.withHome(clusterId, bank.homeGeneration(), Entry.NO_POSITION));
    }
    CertifiedRuns runs = governance.getCertifiedRuns();
    governance = Governance.createFromGenesis(genesis);
    governance.setCertifiedRuns(runs);
    if (genesis.suspendsRecoveredBanks()) {
      registry.banks.replaceSuspensions(Suspension.NONE, Suspension.BY_RECOVERY);
    }
    signing = new SigningContext(signing.scheme(), genesis.getNetworkId());
    finalDecisions = new FinalDecisions(genesis.getRulesVersion());
    lastCommandOrigin = null;
    membershipVersion++;
  }

  /** Writes what a replay needs beyond a snapshot, since it can stop inside a cut. */
  void encodeReplayContext(ByteWriter writer) {
    writer.writeOptional(lastCommandOrigin).writeList(finalDecisions.listDecisions());
    if (getRules().recordsNetworkDays()) {
      writer.writeLong(lastCommandNetworkTimeMillis);
    }
  }

  /** Follows {@link #restore}. */
  void restoreReplayContext(ByteReader reader) {
    lastCommandOrigin = reader.readOptional(EntryOrigin::decode);
    finalDecisions.restoreDecisions(reader.readList(reader.getRemaining(), Decision::decode));
    lastCommandNetworkTimeMillis = getRules().recordsNetworkDays() ? reader.readLong() : 0;
  }

  /** Returns the current state without its accounts. Takes constant time unless a bank changed. */
  public LedgerView createView() {
    return new LedgerView(
        this,
        registry.banks.getView(),
        registry.directory.getItemCounts(),
        registry.contacts.capture());
  }

  /**
   * Returns how the open reservations have changed since the last call. The first call, and the
   * first after {@link #restore}, lists them all. For one consumer only.
   */
  public ReservationDelta takeReservationDelta() {
    return registry.reservations.takeDelta();
  }

  @Override
  SigningContext getSigning() {
    return signing;
  }

  @Override
  Governance getGovernance() {
    return governance;
  }

  @Override
  RegistryCounts getRegistryCounts() {
    return registry.countRows();
  }

  @Override
  public long getSize() {
    return size;
  }

  public @Nullable Account findAccount(long number) {
    int row = registry.accounts.rows.findRow(number);
    return row == RowTable.NO_ROW ? null : registry.getAccount(row);
  }

  /** Returns the reservation whose entry is at {@code position} if it is open, otherwise null. */
  public @Nullable Reservation findReservation(long position) {
    int row = registry.reservations.rows.findRow(position);
    return row == RowTable.NO_ROW ? null : registry.reservations.getReservation(row);
  }

  /** Visits all accounts in the order of opening. */
  public void forEachAccount(Consumer<Account> visitor) {
    for (int row = 0; row < registry.accounts.rows.getRowCount(); row++) {
      visitor.accept(registry.getAccount(row));
    }
  }

  @Override
  int countDirectoryItems(int bankId) {
    return registry.directory.countItems(bankId);
  }

  /** Returns an error if {@code command} gives one key to a member and a client, or null. */
  public @Nullable CommandError findSharedKey(Command command) {
    return SharedKeys.findError(governance, registry, command.operations());
  }

  public int getAccountCount() {
    return registry.accounts.rows.getRowCount();
  }

  /** Returns a view that is current until {@link #getMembershipVersion} changes. */
  public RegistryView createRegistryView() {
    return new RegistryView(registry, getClusters());
  }

  @Override
  public @Nullable Bank findBank(int bankId) {
    return registry.banks.findBank(bankId);
  }

  @Override
  public List<Bank> listBanks() {
    return registry.banks.listBanks();
  }

  /** Returns the newest entry of a bank's feed, or {@link Entry#NO_POSITION}. */
  public long getLastBankPosition(int bankId) {
    int row = registry.banks.rows.findRow(bankId);
    return row == RowTable.NO_ROW ? Entry.NO_POSITION : registry.banks.getLastPosition(row);
  }

  /** Returns the ledger's size after the directory's last change, or 0. */
  public long getDirectoryRevision() {
    return registry.directory.getRevision();
  }

  /**
   * Returns a view of the directory from {@code firstBankId} on, which the next command
   * invalidates.
   */
  public Collection<DirectoryEntry> listDirectoryEntries(int firstBankId) {
    return registry.directory.listEntries(firstBankId);
  }

  public List<PublicKey> listAuditors() {
    return List.copyOf(registry.auditors);
  }

  public boolean isAuditor(PublicKey key) {
    return registry.auditors.contains(key);
  }

  @Override
  public long getMembershipVersion() {
    return membershipVersion;
  }

  /** Returns whether {@code origin} is in the executed epoch of a cluster of the topology. */
  boolean isCurrentEpoch(EntryOrigin origin) {
    ClusterState cluster = findCluster(origin.clusterId());
    return cluster != null
        && cluster.isListed()
        && cluster.configuration != null
        && cluster.configuration.epoch() == origin.epoch();
  }

  /**
   * Executes the transfer of {@code recorded} again, as part of the request with {@code header}.
   */
  void replayTransfer(RequestHeader header, TransferEntry recorded) {
    RequestContext request =
        transfers.beginRequest(
            getRules(),
            recorded.origin(),
            recorded.networkTimeMillis(),
            // Entries do not record the clocks' lead, which is between 0 and the timestamp.
            recorded.result() == ResultCode.DEADLINE_PASSED
                ? recorded.origin().timestampMillis()
                : 0,
            header,
            recorded.transfer().getKind());
    size = transfers.replayTransfer(request, recorded, size);
  }

  /** Returns whether a replayed payment waits for its credit copy. */
  boolean hasPendingCredit() {
    return transfers.hasPendingCredit();
  }

  void appendCreditCopies() {
    size = transfers.appendCreditCopies(size);
  }

  @Override
  public boolean hasExpiryBacklog() {
    return hasExpiryBacklog;
  }

  /**
   * Expires the next reservation if both times are past its deadline, and returns whether they are.
   */
  boolean expireReservation(EntryOrigin origin, long networkTimeMillis) {
    boolean isDue =
        registry.reservations.isExpiryDue(Math.min(origin.timestampMillis(), networkTimeMillis));
    if (isDue) {
      transfers.expireReservation(getRules(), origin, networkTimeMillis, size++);
    }
    return isDue;
  }

  /**
   * A batch of a day that the network has not reached carries none, so no entry precedes its day.
   */
  private void expireReservations(EntryOrigin origin, long networkTimeMillis) {
    if (isCurrentEpoch(origin)
        && TimeUnit.MILLISECONDS.toDays(origin.timestampMillis())
            <= TimeUnit.MILLISECONDS.toDays(networkTimeMillis)) {
      while (cutExpiryCount < MAX_EXPIRIES_PER_CUT
          && expireReservation(origin, networkTimeMillis)) {
        cutExpiryCount++;
      }
    }
  }

  /**
   * Appends one entry, or none if the command has expired, would take the state beyond {@code
   * maxStateBytes}, or {@link #findCommandError} would return an error.
   */
  void executeCommand(
      EntryOrigin origin, EncodedCommand encoded, long networkTimeMillis, long maxStateBytes) {
    SignedCommand signed;
    try {
      signed = CommandAuthenticator.authenticateCommand(signing, governance, encoded);
    } catch (CommandRejection _) {
      return;
    }
    if (signed.command().hasExpired(origin.timestampMillis(), networkTimeMillis)
        || Withdrawals.isInForeignChain(governance, signed.command(), origin.clusterId())
        || (getRules().limitsStateSize()
            && new StateSize(this).exceedsLimit(signed.command(), maxStateBytes))) {
      return;
    }
    CommandExecution execution = createExecution(signed.command(), origin.timestampMillis());
    long moveCount = getMoveCount();
    CommandError error = execution.applyOperations();
    if (error == null) {
      Governance next = execution.commit();
      int lagDayCount =
          next.getRules().recordsNetworkDays() ? countLagDays(origin, networkTimeMillis) : 0;
      CommandEntry entry = new CommandEntry(origin, signed, ResultCode.OK, 0, lagDayCount);
      boolean hadCorrectedDays = getRules().correctsLimitDays();
      appendEntry(entry, next);
      lastCommandOrigin = origin;
      lastCommandNetworkTimeMillis = entry.getMinNetworkTimeMillis();
      if (!hadCorrectedDays) {
        correctLimitDays(0, origin);
      } else if (getMoveCount() > moveCount) {
        correctLimitDays(size - 1, origin);
      }
      return;
    }
    execution.rollBack();
    if (CommandExecution.isRecorded(signed.command(), error)) {
      appendEntry(
          new CommandEntry(origin, signed, error.code(), error.operationIndex()),
          execution.commitFailure());
    }
  }

  /**
   * Ends the epoch of {@code origin}. Returns false, with no effect, unless {@code next} is
   * decided.
   */
  boolean changeEpoch(EntryOrigin origin, Configuration next) {
    Governance draft = governance.createDraft();
    ClusterState cluster = draft.editCluster(origin.clusterId());
    if (!ConfigurationRules.isDecided(cluster, next) && !finalDecisions.mayContain(cluster, next)) {
      return false;
    }
    Entry entry = new MembershipEntry(origin, cluster.epochStartPosition, next);
    RotationRules.recordEpochEnd(cluster, next, size, origin.timestampMillis());
    ConfigurationRules.beginEpoch(cluster, next, size);
    ConfigurationRules.decideNext(cluster, draft.getRulesVersion());
    appendEntry(entry, draft);
    return true;
  }

  private static int countLagDays(EntryOrigin origin, long networkTimeMillis) {
    return Math.clamp(
        TimeUnit.MILLISECONDS.toDays(networkTimeMillis)
            - TimeUnit.MILLISECONDS.toDays(origin.timestampMillis()),
        0,
        CommandEntry.MAX_LAG_DAY_COUNT);
  }

  /**
   * Dates the daily totals of the banks that moved from {@code firstPosition} on no later than the
   * last command, which has {@code origin}. Any region may order that command, so its time counts
   * only if the network has not reached a later day.
   */
  private void correctLimitDays(long firstPosition, EntryOrigin origin) {
    if (getRules().correctsLimitDays()) {
      registry.correctLimitDays(
          getRules(),
          firstPosition,
          Math.max(origin.timestampMillis(), lastCommandNetworkTimeMillis));
    }
  }

  private CommandExecution createExecution(Command command, long timestampMillis) {
    return new CommandExecution(signing, registry, governance, command, size, timestampMillis);
  }

  private void appendEntry(Entry entry, Governance newGovernance) {
    UnsupportedRulesException.requireSupported(newGovernance.getRulesVersion(), size + 1);
    byte[] bytes = entry.toBytes();
    entries.append(bytes, 0, bytes.length);
    size++;
    if (getRulesVersion() != newGovernance.getRulesVersion()) {
      finalDecisions.recordDecisions(governance);
    }
    governance = newGovernance;
    membershipVersion++;
  }
}
