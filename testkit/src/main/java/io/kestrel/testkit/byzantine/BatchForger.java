package io.kestrel.testkit.byzantine;

import io.kestrel.consensus.message.Round;
import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.Certificate;
import io.kestrel.protocol.batch.CertifiedBatch;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.Complaint;
import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.batch.MergeFields;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.evidence.Phase;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.SignatureSet;
import io.kestrel.protocol.membership.VoterSignature;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.RequestHeader;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferLayout;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Makes batches that break one rule each, and certificates that no quorum signed. */
final class BatchForger {
  private static final long CLOCK_STEP_MILLIS = TimeUnit.HOURS.toMillis(1);

  /** Enough that voters rely on attestations for some of the batches. */
  private static final int MAX_ADDED_REQUEST_COUNT = 10;

  /** The rule that a forged batch breaks. */
  private enum Defect {
    BANK_SIGNATURE,
    REPLAYED_REQUEST,
    DUPLICATE_MARK,
    TERM,
    ACCEPTED_CUT,
    PARENT_CUT,
    IMPORTS,
    IMPORT_HASHES,
    TIMESTAMP,
    COMPLAINTS,
    NEXT_CONFIGURATION
  }

  private final ReplicaObserver observer;
  private final RandomGenerator random;

  BatchForger(ReplicaObserver observer, RandomGenerator random) {
    this.observer = observer;
    this.random = random;
  }

  /** Returns {@code batch} with a random defect. */
  Batch forgeProposal(VoterKey key, Batch batch) {
    while (true) {
      BatchEditor editor = new BatchEditor(batch);
      addDefect(Defect.values()[random.nextInt(Defect.values().length)], key, editor);
      Batch forged = editor.createBatch();
      // Some defects need a request or another chain, and change nothing without one.
      if (!forged.getHeaderHash().equals(batch.getHeaderHash())) {
        return forged;
      }
    }
  }

  /**
   * Returns a child of {@code parent} with its certificate, or with this voter's signature alone.
   */
  CertifiedBatch forgeChild(VoterKey key, CertifiedBatch parent) {
    BatchEditor editor = new BatchEditor(parent.batch());
    editor.height++;
    editor.parentHash = parent.batch().getHeaderHash();
    Batch child = editor.createBatch();
    Round round = new Round(child.getHeader().epoch(), editor.height, 0);
    VoterSignature own = key.signVote(Phase.COMMIT, round, child.getHeaderHash());
    Certificate certificate =
        switch (random.nextInt(4)) {
          case 0 -> parent.certificate();
          case 1 -> new Certificate(0, new SignatureSet(List.of(own)));
          case 2 ->
              new Certificate(
                  0,
                  new SignatureSet(Collections.nCopies(key.configuration().getQuorumSize(), own)));
          default -> new Certificate(0, key.forgeQuorum(own));
        };
    return new CertifiedBatch(certificate, child);
  }

  private void addDefect(Defect defect, VoterKey key, BatchEditor editor) {
    Request recorded = observer.findCertifiedRequest();
    MergeFields merge = editor.merge;
    CutId accepted = merge.acceptedCut();
    CutId later =
        new CutId(merge.networkEpoch(), merge.term(), accepted.clusterId(), accepted.height() + 1);
    switch (defect) {
      case BANK_SIGNATURE, REPLAYED_REQUEST -> {
        for (int count = random.nextInt(MAX_ADDED_REQUEST_COUNT);
            recorded != null && count >= 0;
            count--) {
          Request request =
              defect == Defect.REPLAYED_REQUEST ? recorded : forgeRequest(key, recorded);
          editor.requests.add(new MarkedRequest(request, new BitSet()));
        }
      }
      case DUPLICATE_MARK -> editor.requests.replaceAll(BatchForger::forgeMarks);
      case TERM ->
          editor.merge =
              new MergeFields(
                  merge.networkEpoch(),
                  merge.term() + 1,
                  merge.requestedTerm(),
                  accepted,
                  merge.parentCut());
      case ACCEPTED_CUT ->
          editor.merge =
              new MergeFields(
                  merge.networkEpoch(),
                  merge.term(),
                  merge.requestedTerm(),
                  later,
                  merge.parentCut());
      case PARENT_CUT ->
          editor.merge =
              new MergeFields(
                  merge.networkEpoch(),
                  merge.term(),
                  merge.requestedTerm(),
                  accepted,
                  CutId.GENESIS);
      case IMPORTS -> editor.imports = forgeHeights(editor.imports);
      case IMPORT_HASHES -> editor.importHashes.replaceAll(_ -> editor.parentHash);
      case TIMESTAMP -> editor.timestampMillis += CLOCK_STEP_MILLIS;
      case COMPLAINTS -> {
        editor.complaints.clear();
        editor.complaints.addAll(
            Collections.nCopies(
                key.configuration().getWeakQuorumSize(), signComplaint(key, merge)));
        editor.merge =
            new MergeFields(
                merge.networkEpoch(),
                merge.term(),
                editor.complaints.getFirst().term(),
                accepted,
                merge.parentCut());
      }
      case NEXT_CONFIGURATION -> {
        Configuration current = key.configuration();
        editor.nextConfiguration =
            new Configuration(
                current.clusterId(), current.epoch() + 1, current.voters(), key.voterIndex());
      }
    }
  }

  /** Returns {@code heights} with each a little lower, a little higher or far higher. */
  ChainHeights forgeHeights(ChainHeights heights) {
    long[] offsets = {-random.nextLong(1, 100), 1, 1L << 40};
    long offset = offsets[random.nextInt(offsets.length)];
    NavigableMap<Integer, Long> forged = new TreeMap<>();
    for (int index = 0; index < heights.getCount(); index++) {
      forged.put(heights.getClusterIdAt(index), Math.max(heights.getHeightAt(index) + offset, 0));
    }
    return ChainHeights.create(forged);
  }

  /** Returns a correctly signed complaint for the next term, or for the last possible one. */
  Complaint signComplaint(VoterKey key, MergeFields merge) {
    long term = random.nextBoolean() ? merge.term() + 1 : Long.MAX_VALUE;
    Encodable message =
        Complaint.createSignedMessage(key.configuration(), merge.networkEpoch(), term);
    return new Complaint(merge.networkEpoch(), term, key.sign(Domain.COMPLAINT, message));
  }

  /** Returns a new transfer of the bank of {@code genuine}, signed by the voter instead. */
  Request forgeRequest(VoterKey key, Request genuine) {
    RequestHeader header = genuine.getHeader();
    Transfer model = TransferLayout.readTransfer(genuine.getBuffer(), genuine.getTransferOffset(0));
    Transfer transfer =
        new Transfer(
            new UUID(random.nextLong(), random.nextLong()),
            model.payerAccount(),
            model.payeeAccount(),
            model.amount(),
            model.currency(),
            model.reference());
    return Request.create(
        header.clusterId(),
        header.bankId(),
        header.keyId(),
        header.expiryMillis(),
        List.of(transfer),
        message -> key.sign(Domain.REQUEST, message).signature());
  }

  private static MarkedRequest forgeMarks(MarkedRequest marked) {
    if (!marked.partialMarks().isEmpty()) {
      return new MarkedRequest(marked.request(), marked.duplicates());
    }
    if (marked.request().getKeyCount(0) > 1) {
      BitSet alternateKey = new BitSet();
      alternateKey.set(MarkedRequest.getMarkIndex(0, 1));
      return MarkedRequest.create(marked.request(), alternateKey);
    }
    BitSet duplicates = (BitSet) marked.duplicates().clone();
    duplicates.flip(0);
    return new MarkedRequest(marked.request(), duplicates);
  }
}
