package io.kestrel.core.api.submission;

import com.google.protobuf.ByteString;
import io.kestrel.core.api.call.Call;
import io.kestrel.core.api.call.CallException;
import io.kestrel.core.api.call.ExecutedState;
import io.kestrel.core.api.call.LedgerLookups;
import io.kestrel.core.api.checkpoint.StatementSigner;
import io.kestrel.core.api.proof.ProofPage;
import io.kestrel.core.api.read.IdLookups;
import io.kestrel.core.api.read.ReadSteps;
import io.kestrel.core.api.session.Permissions;
import io.kestrel.core.stage.IndexCoverage;
import io.kestrel.core.store.EntryTask;
import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.api.FindTransfers;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.api.TransferStatuses;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.receipt.AbsenceStatement;
import io.kestrel.protocol.receipt.FrameBytes;
import io.kestrel.protocol.receipt.SignedStatement;
import io.kestrel.protocol.transfer.TransferKey;
import io.kestrel.protocol.transfer.UetrLinks;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Finds transfers by ID, and signs that the others are not recorded.
 *
 * <p>An ID is absent if, at one moment when the chain's time has reached the requested one, no
 * certified batch that is still unexecuted holds it, and a <em>later</em> look-up misses it in a
 * complete index. In that order an ID that executes in between is found, since execution indexes
 * it.
 *
 * <p>Each of the three readings is taken when its turn comes, and none from a pushed value: first
 * ordering's time and batches, then the index's coverage with the bank's home, then the index.
 * Ordering counts a batch as executed only after execution has indexed it, so no lag opens a gap.
 */
public final class TransferLookups {
  private final ExecutedState state;
  private final IdLookups ids;
  private final StatementSigner signer;
  private final ReadSteps steps;

  public TransferLookups(
      ExecutedState state, IdLookups ids, StatementSigner signer, ReadSteps steps) {
    this.state = state;
    this.ids = ids;
    this.signer = signer;
    this.steps = steps;
  }

  public void findTransfers(Call call, Permissions permissions) {
    FindTransfers read = call.getFrame().getFindTransfers();
    permissions.requireBankReader(read.getBankId());
    List<TransferKey> keys = parseKeys(read);
    long beforeMillis =
        Call.requireNonNegative("absent_before_millis", read.getAbsentBeforeMillis());
    if (beforeMillis == 0) {
      searchIndex(call, keys, new BitSet());
    } else {
      steps.ordering.ask(
          call,
          keys.size(),
          ordering -> ordering.findAbsenceCandidates(keys, beforeMillis),
          candidates -> searchIndex(call, keys, candidates));
    }
  }

  private void searchIndex(Call call, List<TransferKey> keys, BitSet absenceCandidates) {
    findPositions(
        call,
        keys,
        positions ->
            replyWithStatuses(call, positions, listAbsentIds(keys, positions, absenceCandidates)));
  }

  private static List<UUID> listAbsentIds(
      List<TransferKey> keys, long[] positions, BitSet absenceCandidates) {
    return absenceCandidates.stream()
        .filter(keyIndex -> TransferIdIndex.isAbsent(positions[keyIndex]))
        .mapToObj(keys::get)
        .map(key -> new UUID(key.idHigh(), key.idLow()))
        .toList();
  }

  private void findPositions(Call call, List<TransferKey> keys, Consumer<long[]> onFound) {
    Consumer<long[]> finish =
        positions -> {
          // Beside a resolved key, an unresolved one stays undecided.
          if (Arrays.stream(positions).allMatch(TransferIdIndex::isUnresolved)) {
            throw new CallException(
                ErrorCode.CATCHING_UP,
                "this replica cannot read the ID runs of bankId=%d now; use another replica"
                    .formatted(keys.getFirst().bankId()));
          }
          onFound.accept(positions);
        };
    int bankId = call.getFrame().getFindTransfers().getBankId();
    ids.queryCoverage(
        call,
        coverage -> {
          requireCompleteIndex(bankId, coverage);
          ids.findPositions(call, keys.getFirst().bankId(), keys, finish);
        });
  }

  private void replyWithStatuses(Call call, long[] positions, List<UUID> absentIds) {
    // The index may be ahead of the view; such an ID stays undecided.
    // So does one with an unknown position.
    long size = state.getSize();
    long maxEntryCount =
        Integer.toUnsignedLong(call.getFrame().getFindTransfers().getMaxEntryCount());
    long[] recorded =
        Arrays.stream(positions)
            .filter(position -> TransferIdIndex.hasPosition(position) && position < size)
            .sorted()
            .distinct()
            .limit(maxEntryCount == 0 ? positions.length : maxEntryCount)
            .toArray();
    steps.provePage(
        call,
        page -> addRecorded(page, call.getFrame().getCallId(), recorded),
        entries ->
            call.reply(
                ServerFrame.newBuilder()
                    .setTransferStatuses(
                        TransferStatuses.newBuilder()
                            .setRecorded(entries)
                            .setAbsence(
                                signAbsence(call.getFrame().getFindTransfers(), absentIds)))));
  }

  /** Ends the page early if it needs many reads of an archive. The other IDs stay undecided. */
  private static void addRecorded(ProofPage page, long callId, long[] positions) {
    try {
      page.addPositions(callId, positions);
    } catch (EntryTask.PageRequired exception) {
      if (!EntryTask.hasFetchedManyPages()) {
        throw exception;
      }
    }
  }

  private ByteString signAbsence(FindTransfers read, List<UUID> absentIds) {
    if (absentIds.isEmpty()) {
      return ByteString.EMPTY;
    }
    Configuration configuration = state.requireConfiguration();
    AbsenceStatement statement =
        new AbsenceStatement(
            configuration.clusterId(),
            configuration.epoch(),
            read.getBankId(),
            read.getAbsentBeforeMillis(),
            absentIds);
    SignedStatement<AbsenceStatement> signed = signer.trySign(configuration, statement);
    return signed == null ? ByteString.EMPTY : FrameBytes.encode(signed);
  }

  private void requireCompleteIndex(int bankId, IndexCoverage coverage) {
    Failure wrongRegion =
        LedgerLookups.findWrongRegion(state.getLedger(), bankId, state.getClusterId());
    if (wrongRegion != null) {
      throw new CallException(wrongRegion);
    }
    if (!coverage.isComplete(state.getLedger().findBank(bankId))) {
      throw new CallException(
          ErrorCode.CATCHING_UP,
          "this replica is still indexing the transfer IDs of bankId=%d; use another replica"
              .formatted(bankId));
    }
  }

  private static List<TransferKey> parseKeys(FindTransfers read) {
    int idCount = read.getTransferIdsCount();
    if (idCount < 1 || idCount > AbsenceStatement.MAX_ID_COUNT) {
      throw new CallException(
          ErrorCode.MALFORMED,
          "transfer_ids has %d IDs, expected 1 to %d"
              .formatted(idCount, AbsenceStatement.MAX_ID_COUNT));
    }
    Function<ByteReader, TransferKey> decoder =
        reader -> UetrLinks.createLookupKey(read.getBankId(), reader.readLong(), reader.readLong());
    return read.getTransferIdsList().stream()
        .map(id -> Call.decodeField("transfer_ids", id, decoder))
        .toList();
  }
}
