package io.kestrel.testkit.byzantine;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.stage.StageId;
import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.Complaint;
import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.batch.MergeFields;
import io.kestrel.protocol.batch.ReadinessProof;
import io.kestrel.protocol.batch.RestartNonce;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.VoterSignature;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.RequestHeader;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.testkit.simulator.SimulatedBanks;
import io.kestrel.testkit.simulator.SimulatedReplica;
import io.kestrel.testkit.simulator.Simulation;
import io.kestrel.testkit.simulator.SimulationSettings;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The coordinator's leader proposes one batch with one defect to three correct voters. */
class InvalidProposalTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();
  private static final int HOME_BANK = SimulatedBanks.getFirstBankId(0);
  private static final int SECOND_HOME_BANK = HOME_BANK + 1;
  private static final int REMOTE_BANK = SimulatedBanks.getFirstBankId(1);

  /** The voters cannot tell that such a batch will never be valid, so they abstain. */
  private static final String NO_REJECTION = "";

  private static final Set<Defect> EPOCH_END_DEFECTS =
      EnumSet.range(Defect.ALTERED_CONFIGURATION, Defect.FORGED_READINESS_PROOFS);

  enum Defect {
    WRONG_PARENT("does not extend the tip"),
    FUTURE_TIMESTAMP("timestampMillis="),
    TIMESTAMP_BEFORE_PARENT("timestampMillis="),
    EXPIRED_REQUEST("has expired"),
    FORGED_BANK_SIGNATURE("has an invalid signature"),
    FORGED_BANK_SIGNATURE_IN_LARGE_BATCH("has an invalid signature"),
    BANK_OF_ANOTHER_REGION(NO_REJECTION),
    REVOKED_KEY(NO_REJECTION),
    REQUEST_WITH_ONLY_DUPLICATES("has only duplicates"),
    TOO_MANY_NONCES("nonceCount="),
    TOO_MANY_RETURNS_IN_A_REQUEST("too many returns"),
    TOO_MANY_RETURNS_OF_A_BANK("too many returns"),
    MALFORMED_COMMANDS(NO_REJECTION),
    REPLAYED_REQUEST("has duplicate marks"),
    REQUEST_TWICE_IN_BATCH("has duplicate marks"),
    NEW_TRANSFER_MARKED_DUPLICATE("has duplicate marks"),
    REPEATED_COMPLAINT("is repeated, out of order or invalid"),
    WRONG_TERM(", expected MergeFields"),
    MISSING_IMPORTS("expected the other chains"),
    DECREASED_IMPORTS("below the parent's imports"),
    WRONG_IMPORT_HASHES("importHashes do not match"),
    IMPORTS_THAT_DO_NOT_EXIST(NO_REJECTION),
    PREMATURE_NETWORK_EPOCH(NO_REJECTION),
    PREVIOUS_NETWORK_EPOCH("is below the parent's"),
    UNDECIDED_CONFIGURATION(NO_REJECTION),
    ALTERED_CONFIGURATION("not the one that the ledger decided"),
    MISSING_READINESS_PROOFS("a readiness proof is missing"),
    EXPIRED_READINESS_PROOFS("a readiness proof is missing, expired"),
    FORGED_READINESS_PROOFS("has an invalid signature"),
    CONFIGURATION_MISSING_FROM_HEADER("does not match the payload");

    private final String expectedReason;

    Defect(String expectedReason) {
      this.expectedReason = expectedReason;
    }
  }

  private final Simulation simulation = new Simulation(SimulationSettings.create(1, 4, 4, 4));
  private final SimulatedReplica leader = simulation.getReplicas(0).getFirst();
  private final ScriptedLiar liar = new ScriptedLiar(simulation, leader);

  @ParameterizedTest
  @EnumSource
  void noCorrectVoterPreparesTheBatch(Defect defect) {
    startNetwork();
    if (defect == Defect.PREVIOUS_NETWORK_EPOCH) {
      simulation.await("a retirement", simulation.getOperator().retireRegion(2, 1), TIMEOUT);
      simulation.runFor(Duration.ofSeconds(1));
    } else if (EPOCH_END_DEFECTS.contains(defect)) {
      simulation.getOperator().addMember(0);
    } else if (defect == Defect.REVOKED_KEY) {
      var revocation = List.of(new RegistryOperation.RevokeBankKey(SECOND_HOME_BANK, 0));
      simulation.await(
          "a revocation", simulation.getOperator().submit(Scope.NETWORK, revocation), TIMEOUT);
      simulation.runFor(Duration.ofSeconds(1));
    }

    liar.substituteProposal(batch -> addDefect(defect, batch));
    simulation.runUntil("the defective proposal", liar::hasSubstituted, TIMEOUT);
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(liar.getSubstituteVoteCount()).as("votes for the invalid batch").isZero();
    assertThat(simulation.getLog().getCount("agreement_proposal_rejected") == 0)
        .isEqualTo(defect.expectedReason.equals(NO_REJECTION));
    assertThat(simulation.getLog().formatRecentLines()).contains(defect.expectedReason);
    assertThat(simulation.findLeader(0)).isNotSameAs(leader);
    simulation.getBanks().awaitReceipts(List.of(0), TIMEOUT);
  }

  /** A failed check may only show that the voter lacks state which the leader has executed. */
  @Test
  void votersRejectABatchOnlyOnceTheirExecutionHasCaughtUp() {
    startNetwork();
    List<Cancellable> stalls =
        simulation.getReplicas(0).subList(1, 4).stream()
            .map(voter -> voter.stallStage(StageId.EXECUTION))
            .toList();
    simulation.runFor(Duration.ofSeconds(1));
    liar.substituteProposal(batch -> addDefect(Defect.WRONG_TERM, batch));
    simulation.runUntil("the defective proposal", liar::hasSubstituted, TIMEOUT);
    simulation.runFor(Duration.ofMillis(100));
    assertThat(simulation.getLog().getCount("agreement_proposal_rejected"))
        .as("rejections during the stall")
        .isZero();

    stalls.forEach(Cancellable::cancel);
    simulation.runFor(Duration.ofMillis(100));

    assertThat(simulation.getLog().getCount("agreement_proposal_rejected")).isPositive();
    assertThat(liar.getSubstituteVoteCount()).as("votes for the invalid batch").isZero();
    assertThat(simulation.findLeader(0)).isNotSameAs(leader);
  }

  @Test
  void votersStopPreparingRequestsOfASuspendedBank() {
    startNetwork();
    var suspension = List.of(new RegistryOperation.SuspendBank(SECOND_HOME_BANK));
    simulation.await(
        "a suspension", simulation.getOperator().submit(Scope.NETWORK, suspension), TIMEOUT);
    simulation.runFor(Duration.ofSeconds(3));

    // This defect is a valid request of the second bank.
    liar.substituteProposal(batch -> addDefect(Defect.REVOKED_KEY, batch));
    simulation.runUntil("the defective proposal", liar::hasSubstituted, TIMEOUT);
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(liar.getSubstituteVoteCount()).isZero();
    simulation.getBanks().awaitReceipts(List.of(1), TIMEOUT);
  }

  @Test
  void votersPrepareTheSameKindOfBatchWithoutADefect() {
    startNetwork();

    liar.substituteProposal(
        batch -> {
          BatchEditor editor = new BatchEditor(batch);
          editor.nonces.add(new RestartNonce(1, 1));
          return editor.createBatch();
        });
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(liar.getSubstituteVoteCount()).isPositive();
    assertThat(simulation.getLog().getCount("agreement_proposal_rejected")).isZero();
  }

  private void startNetwork() {
    simulation.start().getBanks().awaitReceipts(List.of(0), TIMEOUT);
    assertThat(simulation.findLeader(0)).isSameAs(leader);
  }

  /** Returns null if the defect needs a later batch. */
  private @Nullable Batch addDefect(Defect defect, Batch batch) {
    BatchEditor editor = new BatchEditor(batch);
    if (EPOCH_END_DEFECTS.contains(defect) && editor.nextConfiguration == null) {
      return null;
    }
    MergeFields merge = editor.merge;
    VoterKey key = liar.getObserver().findVoterKey();
    Configuration current = key.configuration();
    Configuration next = new Configuration(0, current.epoch() + 1, current.voters(), 0);
    switch (defect) {
      case WRONG_PARENT -> editor.parentHash = Hash.ZERO;
      case FUTURE_TIMESTAMP -> editor.timestampMillis += HOUR_MILLIS;
      case TIMESTAMP_BEFORE_PARENT -> editor.timestampMillis -= 5_000;
      case REPEATED_COMPLAINT -> {
        VoterSignature signature =
            key.sign(Domain.COMPLAINT, Complaint.createSignedMessage(current, 0, 1));
        editor.complaints.addAll(Collections.nCopies(2, new Complaint(0, 1, signature)));
        editor.merge = new MergeFields(0, 0, 1, merge.acceptedCut(), merge.parentCut());
      }
      case TOO_MANY_RETURNS_IN_A_REQUEST -> addReturns(editor, 17);
      case TOO_MANY_RETURNS_OF_A_BANK -> IntStream.range(0, 5).forEach(_ -> addReturns(editor, 16));
      case TOO_MANY_NONCES -> editor.nonces.addAll(Collections.nCopies(5, new RestartNonce(1, 1)));
      case MALFORMED_COMMANDS ->
          editor.commands.addAll(
              Collections.nCopies(3, new EncodedCommand(new byte[EncodedCommand.MAX_SIZE_BYTES])));
      case WRONG_TERM ->
          editor.merge = new MergeFields(0, 3, 0, merge.acceptedCut(), merge.parentCut());
      case MISSING_IMPORTS -> editor.imports = ChainHeights.EMPTY;
      case DECREASED_IMPORTS -> {
        editor.imports = createImports(0);
        editor.importHashes.clear();
        Genesis genesis = simulation.getGenesis();
        for (Configuration first : genesis.getConfigurations().subList(1, 3)) {
          editor.importHashes.add(
              BatchHeader.createOrigin(genesis.getNetworkId(), first).computeHash());
        }
      }
      case WRONG_IMPORT_HASHES -> editor.importHashes.set(0, Hash.ZERO);
      case IMPORTS_THAT_DO_NOT_EXIST -> editor.imports = createImports(Integer.MAX_VALUE);
      case PREMATURE_NETWORK_EPOCH ->
          editor.merge = new MergeFields(1, 0, 0, merge.parentCut(), CutId.GENESIS);
      case PREVIOUS_NETWORK_EPOCH -> editor.merge = MergeFields.INITIAL;
      case UNDECIDED_CONFIGURATION, ALTERED_CONFIGURATION -> editor.nextConfiguration = next;
      case MISSING_READINESS_PROOFS -> editor.readinessProofs.clear();
      case EXPIRED_READINESS_PROOFS ->
          editor.readinessProofs.replaceAll(proof -> shiftTimestamp(proof, -6_000));
      case FORGED_READINESS_PROOFS ->
          editor.readinessProofs.replaceAll(proof -> shiftTimestamp(proof, 1));
      case CONFIGURATION_MISSING_FROM_HEADER -> {
        editor.nextConfiguration = next;
        return ScriptedLiar.replacePayload(
            batch.getHeader(), editor.createBatch().getPayloadBytes());
      }
      default -> editor.requests.addAll(createRequests(defect, editor.timestampMillis, key));
    }
    return editor.createBatch();
  }

  private List<MarkedRequest> createRequests(Defect defect, long timestampMillis, VoterKey key) {
    PrivateKey bankKey = simulation.getKeys().getBankKey(HOME_BANK);
    long expiryMillis = timestampMillis + 10_000;
    Supplier<MarkedRequest> valid = () -> signRequest(HOME_BANK, bankKey, expiryMillis, key);
    Supplier<MarkedRequest> forged =
        () -> signRequest(HOME_BANK, key.privateKey(), expiryMillis, key);
    return switch (defect) {
      case EXPIRED_REQUEST -> List.of(signRequest(HOME_BANK, bankKey, timestampMillis - 1, key));
      case FORGED_BANK_SIGNATURE -> List.of(forged.get());
      case FORGED_BANK_SIGNATURE_IN_LARGE_BATCH ->
          Stream.concat(Stream.generate(valid).limit(50), Stream.of(forged.get())).toList();
      case BANK_OF_ANOTHER_REGION ->
          List.of(
              signRequest(
                  REMOTE_BANK, simulation.getKeys().getBankKey(REMOTE_BANK), expiryMillis, key));
      case REVOKED_KEY ->
          List.of(
              signRequest(
                  SECOND_HOME_BANK,
                  simulation.getKeys().getBankKey(SECOND_HOME_BANK),
                  expiryMillis,
                  key));
      case REPLAYED_REQUEST ->
          List.of(new MarkedRequest(liar.getObserver().findCertifiedRequest(), new BitSet()));
      case REQUEST_WITH_ONLY_DUPLICATES -> {
        Request certified = liar.getObserver().findCertifiedRequest();
        BitSet duplicates = new BitSet();
        duplicates.set(0, certified.getTransferCount());
        yield List.of(new MarkedRequest(certified, duplicates));
      }
      case REQUEST_TWICE_IN_BATCH -> Collections.nCopies(2, valid.get());
      case NEW_TRANSFER_MARKED_DUPLICATE ->
          List.of(new MarkedRequest(valid.get().request(), BitSet.valueOf(new long[] {1})));
      default -> throw new IllegalArgumentException(defect + " is not a defect of requests");
    };
  }

  private MarkedRequest signRequest(
      int bankId, PrivateKey signingKey, long expiryMillis, VoterKey key) {
    Transfer transfer = simulation.getBanks().createTransfer(bankId);
    if (!signingKey.equals(key.privateKey())) {
      simulation.getBanks().recordSigned(transfer);
    }
    Request request =
        Request.create(
            0,
            bankId,
            0,
            expiryMillis,
            List.of(transfer),
            message -> key.signing().sign(signingKey, Domain.REQUEST, message));
    return new MarkedRequest(request, new BitSet());
  }

  private static ReadinessProof shiftTimestamp(ReadinessProof proof, long offsetMillis) {
    return new ReadinessProof(
        proof.signingKey(),
        proof.member(),
        proof.timestampMillis() + offsetMillis,
        proof.signature());
  }

  private static ChainHeights createImports(long height) {
    return ChainHeights.create(new TreeMap<>(Map.of(1, height, 2, height)));
  }

  /** The count is checked before any signature or read. */
  private void addReturns(BatchEditor editor, int returnCount) {
    List<Transfer> returns =
        Stream.generate(() -> simulation.getBanks().createTransfer(HOME_BANK))
            .limit(returnCount)
            .map(transfer -> transfer.withAction(new Action.Return(1, 1_000, 0, 0)))
            .toList();
    RequestHeader header =
        simulation
            .getBanks()
            .createHeader(0, HOME_BANK, editor.timestampMillis + 1_000, returnCount);
    editor.requests.add(
        new MarkedRequest(
            Request.create(header, returns, _ -> Signature.fromBytes(new byte[Signature.SIZE])),
            new BitSet()));
  }
}
