package io.kestrel.core.proposal;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ClusterClock;
import io.kestrel.core.chain.ViewHolder;
import io.kestrel.core.command.ComplaintTally;
import io.kestrel.core.command.ControlRecordPool;
import io.kestrel.core.merge.CutDispatcher;
import io.kestrel.core.merge.ImportRules;
import io.kestrel.core.pool.RequestPool;
import io.kestrel.core.verification.RequestAttestations;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.Complaint;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.genesis.Topology;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.transfer.RequestHeader;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/**
 * Checks a fresh proposal. A check that this replica cannot finish yet, because it lacks an import,
 * a key or a look-up, is resumed later; the replica abstains until then.
 */
public final class ProposalValidator {
  private final SigningContext signing;
  private final PublicKey identityKey;
  private final ImportRules importRules;
  private final CutDispatcher dispatcher;
  private final ViewHolder views;
  private final RequestPool requests;
  private final ControlRecordPool controlRecords;
  private final RequestAttestations attestations;
  private final EpochChangeRules epochChanges;
  private final ClusterClock clock;
  private final PaddingRules padding;
  private final BatchRateLimit rateLimit;
  private final DayGate dayGate;

  public ProposalValidator(
      SigningContext signing,
      PublicKey identityKey,
      PaddingRules padding,
      BatchRateLimit rateLimit,
      DayGate dayGate,
      ImportRules importRules,
      CutDispatcher dispatcher,
      ViewHolder views,
      RequestPool requests,
      ControlRecordPool controlRecords,
      RequestAttestations attestations,
      EpochChangeRules epochChanges,
      ClusterClock clock) {
    this.signing = signing;
    this.identityKey = identityKey;
    this.padding = padding;
    this.rateLimit = rateLimit;
    this.dayGate = dayGate;
    this.importRules = importRules;
    this.dispatcher = dispatcher;
    this.views = views;
    this.requests = requests;
    this.controlRecords = controlRecords;
    this.attestations = attestations;
    this.epochChanges = epochChanges;
    this.clock = clock;
  }

  /**
   * Returns a resumable check of {@code batch}. It gives true once the proposal is valid and false
   * while it cannot tell, and throws {@link VerificationException} or {@link DecodeException} for
   * an invalid one.
   */
  BooleanSupplier createCheck(Chain chain, Batch batch, PublicKey leader) {
    try {
      return checkAgainstParent(chain, batch, leader);
    } catch (VerificationException | DecodeException exception) {
      return () -> {
        throw exception;
      };
    }
  }

  /** Makes the checks that need nothing but the parent, and returns the remaining ones. */
  private BooleanSupplier checkAgainstParent(Chain chain, Batch batch, PublicKey leader) {
    BatchHeader header = batch.getHeader();
    BatchHeader parent = chain.getTip().header();
    Configuration configuration = chain.getConfiguration();
    require(
        chain.isExtendedBy(header), "header does not extend the tip at height=%d", parent.height());

    require(
        header.merge().networkEpoch() >= parent.merge().networkEpoch(),
        "networkEpoch=%d is below the parent's",
        header.merge().networkEpoch());
    Payload payload = batch.decodePayload();
    Configuration next = payload.nextConfiguration();
    require(
        Objects.equals(header.nextConfigurationHash(), next == null ? null : next.computeHash()),
        "nextConfigurationHash=%s does not match the payload",
        String.valueOf(header.nextConfigurationHash()));
    verifyComplaints(payload.complaints(), header, configuration);
    long complainedTerm = ComplaintTally.findComplainedTerm(payload.complaints(), configuration);
    for (MarkedRequest marked : payload.requests()) {
      RequestHeader request = marked.request().getHeader();
      require(request.expiryMillis() >= header.timestampMillis(), "%s has expired", request);
    }
    require(requests.admitsReturns(payload), "a request or a bank has too many returns");
    RequestValidation ownCheck =
        new RequestValidation(
            requests,
            views,
            maySkipDuplicateCheck(configuration),
            payload,
            requests.createProofCheck(leader, batch.getHeaderHash()));
    // The requests come first, so that an attestation waits for no import.
    return checkInOrder(
        attestations.createCheck(batch.getHeaderHash(), configuration, leader, ownCheck),
        padding.createCheck(payload, header.timestampMillis(), configuration, leader),
        () -> clock.verifyTimestamp(header.timestampMillis(), chain),
        () ->
            payload.commands().stream()
                .allMatch(
                    command ->
                        controlRecords.meetsPreconditions(command, header.timestampMillis())),
        () -> controlRecords.getStateCapacity().acceptsBatchLimit(payload),
        () -> payload.startsTermHistory() || views.hasTermHistory(),
        () -> verifyMergeFields(header, parent, complainedTerm, payload),
        () -> payload.requests().isEmpty() || dayGate.admitsRequests(header.timestampMillis()),
        () -> epochChanges.verifyEpochEnd(configuration, header.timestampMillis(), payload),
        requests.createDeadlineCheck(payload),
        () -> rateLimit.tryAcquire(payload));
  }

  /**
   * Reads the configuration of the height that is being voted on, and not the ledger state: the
   * bound of f voters that skip the check holds for each configuration's own flags.
   */
  private boolean maySkipDuplicateCheck(Configuration configuration) {
    Voter voter = configuration.findVoter(identityKey);
    return voter != null && !voter.complete();
  }

  /** Returns a check that resumes at the first of {@code checks} that has not passed. */
  private static BooleanSupplier checkInOrder(BooleanSupplier... checks) {
    Deque<BooleanSupplier> remaining = new ArrayDeque<>(List.of(checks));
    return () -> {
      while (!remaining.isEmpty() && remaining.getFirst().getAsBoolean()) {
        remaining.removeFirst();
      }
      return remaining.isEmpty();
    };
  }

  /** See {@link CutDispatcher#getViewTimeNanos}. */
  long getViewTimeNanos() {
    return dispatcher.getViewTimeNanos();
  }

  /** Sets the task that runs when a waiting check may be able to continue. */
  void setChangeListener(Runnable listener) {
    attestations.setChangeListener(listener);
  }

  /** Returns whether this replica holds, or has executed, all that {@code header} imports. */
  boolean holdsImports(BatchHeader header) {
    int networkEpoch = header.merge().networkEpoch();
    return networkEpoch <= views.getLedger().getTopology().networkEpoch()
        && importRules.holdsImports(header, views.getLedger().getTopology());
  }

  private void verifyComplaints(
      List<Complaint> complaints, BatchHeader header, Configuration configuration) {
    int previousIndex = -1;
    for (Complaint complaint : complaints) {
      require(
          complaint.signature().voterIndex() > previousIndex
              && complaint.networkEpoch() == header.merge().networkEpoch()
              && complaint.isValid(signing, configuration),
          "%s is repeated, out of order or invalid",
          complaint);
      previousIndex = complaint.signature().voterIndex();
    }
  }

  private boolean verifyMergeFields(
      BatchHeader header, BatchHeader parent, long complainedTerm, Payload payload) {
    int networkEpoch = header.merge().networkEpoch();
    int executedNetworkEpoch = views.getLedger().getTopology().networkEpoch();
    if (networkEpoch > executedNetworkEpoch) {
      return false;
    }
    Topology topology = views.getLedger().getTopology(networkEpoch);
    if (!importRules.holdsImports(header, topology)) {
      return false;
    }
    require(
        topology.clusterIds().contains(header.clusterId())
            && (networkEpoch == parent.merge().networkEpoch()
                || networkEpoch == executedNetworkEpoch),
        "the cluster cannot enter networkEpoch=%d",
        networkEpoch);
    require(
        payload.complaints().isEmpty() || topology.isAcceptor(header.clusterId()),
        "it holds complaints, expected none from a non-acceptor");
    dispatcher.getProtocol().verifyHeader(header, parent, topology, complainedTerm);
    List<Hash> importHashes = payload.importHashes();
    require(
        importHashes.equals(importRules.listImportHashes(parent, header.imports(), header.merge())),
        "importHashes do not match the headers at imports=%s",
        header.imports());
    return true;
  }

  private static void require(boolean condition, String reasonFormat, Object... arguments) {
    if (!condition) {
      throw new VerificationException(reasonFormat.formatted(arguments));
    }
  }
}
