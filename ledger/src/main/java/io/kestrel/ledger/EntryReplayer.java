package io.kestrel.ledger;

import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.crypto.SignatureScheme;
import io.kestrel.protocol.entry.CommandEntry;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.EntryOrigin;
import io.kestrel.protocol.entry.MembershipEntry;
import io.kestrel.protocol.entry.RequestSignature;
import io.kestrel.protocol.entry.TopologyEntry;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.genesis.Recovery;
import io.kestrel.protocol.transfer.RequestHeader;
import io.kestrel.protocol.transfer.TransferKind;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Executes recorded entries again from the genesis, and requires execution to produce the same
 * bytes. That checks results, links, commands with their signatures, and every change of
 * membership. The caller checks the rest, which parallelizes: bank signatures, unique keys, what
 * returns state about earlier entries, and the Merkle root.
 */
public final class EntryReplayer {
  private final Ledger ledger;

  /** The geneses of the recoveries that the replay has not reached. */
  private final Deque<Genesis> laterGeneses;

  private final Map<Integer, Long> timestampByClusterId = new TreeMap<>();

  /**
   * What execution has appended and the replay has not reached: the current entry, a credit copy,
   * or a group's legs.
   */
  private final Deque<byte[]> executed = new ArrayDeque<>();

  private @Nullable TransferEntry requestStart;
  private @Nullable RequestHeader requestHeader;
  private long networkTimeMillis;
  private int remainingRequestEntryCount;

  public EntryReplayer(Genesis genesis, SignatureScheme scheme) {
    this(genesis.listLineage(), scheme);
  }

  private EntryReplayer(List<Genesis> lineage, SignatureScheme scheme) {
    laterGeneses = new ArrayDeque<>(lineage);
    this.ledger =
        new Ledger(
            laterGeneses.removeFirst(),
            scheme,
            (buffer, offset, length) ->
                executed.addLast(Arrays.copyOfRange(buffer, offset, offset + length)));
  }

  /** Writes all that {@link #resumeReplay} needs. Not valid inside a request. */
  public void encodeState(ByteWriter writer) {
    LedgerSnapshot snapshot = ledger.captureSnapshot();
    ledger.encodeReplayContext(writer.write(snapshot));
    writer.writeLong(networkTimeMillis).writeInt(timestampByClusterId.size());
    ledger.releaseSnapshot(snapshot);
    timestampByClusterId.forEach(
        (clusterId, millis) -> writer.writeInt(clusterId).writeLong(millis));
  }

  /** Continues a replay that had passed every recovery of {@code genesis}. */
  public static EntryReplayer resumeReplay(
      Genesis genesis, SignatureScheme scheme, ByteReader state) {
    EntryReplayer replayer = new EntryReplayer(List.of(genesis), scheme);
    replayer.restoreState(state);
    return replayer;
  }

  /**
   * Continues from a trusted state after a cut of the network of {@code genesis}, or of one that it
   * continues.
   *
   * @param timestampByClusterId the time of each chain's last executed batch
   */
  public static EntryReplayer startFromState(
      Genesis genesis,
      SignatureScheme scheme,
      LedgerSnapshot state,
      long networkTimeMillis,
      Map<Integer, Long> timestampByClusterId) {
    List<Genesis> lineage = genesis.listLineage();
    int index = lineage.size() - 1;
    while (index > 0 && precedesRecovery(state, lineage.get(index))) {
      index--;
    }
    EntryReplayer replayer = new EntryReplayer(lineage.subList(index, lineage.size()), scheme);
    replayer.ledger.restore(state);
    replayer.networkTimeMillis = networkTimeMillis;
    replayer.timestampByClusterId.putAll(timestampByClusterId);
    replayer.applyDueRecoveries();
    return replayer;
  }

  private static boolean precedesRecovery(LedgerSnapshot state, Genesis genesis) {
    Recovery recovery = Objects.requireNonNull(genesis.findRecovery());
    return state.getSize() < recovery.prefix().size()
        || (state.getSize() == recovery.prefix().size()
            && state.computeRecoveryHash().equals(recovery.stateHash()));
  }

  private void restoreState(ByteReader reader) {
    ledger.restore(LedgerSnapshot.decode(reader));
    ledger.restoreReplayContext(reader);
    networkTimeMillis = reader.readLong();
    for (int count = reader.readInt(); count > 0; count--) {
      timestampByClusterId.put(reader.readInt(), reader.readLong());
    }
  }

  /** Returns the state after the entries so far. It is undefined after a failure. */
  public Ledger getLedger() {
    return ledger;
  }

  /**
   * Returns whether the entries so far end inside a request or before its credit copies, which no
   * cut does.
   */
  public boolean isInsideRequest() {
    return hasOpenRequest() || !executed.isEmpty() || ledger.hasPendingCredit();
  }

  private boolean hasOpenRequest() {
    return remainingRequestEntryCount > 0;
  }

  /**
   * Replays the next entry and returns it decoded.
   *
   * @throws DecodeException if {@code bytes} are not an entry
   * @throws VerificationException if correct replicas would not have recorded it
   */
  public Entry replayEntry(byte[] bytes) {
    Entry entry = Entry.fromBytes(bytes);
    if (executed.isEmpty()) {
      executeEntry(entry);
    }
    byte[] expected = executed.removeFirst();
    if (!Arrays.equals(bytes, expected)) {
      throw new VerificationException(
          "entry has %s, expected %s"
              .formatted(describeOutcome(entry), describeOutcome(Entry.fromBytes(expected))));
    }
    applyDueRecoveries();
    return entry;
  }

  private void applyDueRecoveries() {
    while (!laterGeneses.isEmpty()
        && !isInsideRequest()
        && Objects.requireNonNull(laterGeneses.getFirst().findRecovery()).prefix().size()
            <= ledger.getSize()) {
      ledger.applyRecovery(laterGeneses.removeFirst());
      timestampByClusterId.clear();
      networkTimeMillis = 0;
      requestStart = null;
    }
  }

  /** Returns whether {@code entry} can begin a further request of the last request's batch. */
  private boolean continuesBatch(Entry entry) {
    return entry instanceof TransferEntry transfer
        && transfer.request() != null
        && requestStart != null
        && transfer.origin().equals(requestStart.origin());
  }

  private void executeEntry(Entry entry) {
    if (ledger.hasPendingCredit() && !hasOpenRequest() && !continuesBatch(entry)) {
      ledger.appendCreditCopies();
      return;
    }
    if (hasOpenRequest()) {
      continueRequest(entry);
    } else if (!(entry instanceof TopologyEntry)) {
      // A topology entry repeats the origin of an earlier command, whose epoch may have ended.
      checkOrigin(entry.origin());
    }
    switch (entry) {
      case TransferEntry transfer -> replayTransfer(transfer);
      case CommandEntry command -> replayCommand(command);
      case MembershipEntry membership ->
          require(
              ledger.changeEpoch(membership.origin(), membership.nextConfiguration()),
              "the next configuration is not one that the earlier entries decide");
      case TopologyEntry _ ->
          require(ledger.finishCut(), "the earlier entries decide no change of the set of regions");
    }
  }

  private void checkOrigin(EntryOrigin origin) {
    if (!ledger.isCurrentEpoch(origin)) {
      throw new VerificationException(
          "clusterId=%d epoch=%d is not a membership that holds at this position"
              .formatted(origin.clusterId(), origin.epoch()));
    }
    Long previousMillis = timestampByClusterId.put(origin.clusterId(), origin.timestampMillis());
    if (previousMillis != null && origin.timestampMillis() < previousMillis) {
      throw new VerificationException(
          "timestampMillis=%d, expected at least the %d of the cluster's previous entry"
              .formatted(origin.timestampMillis(), previousMillis));
    }
  }

  private void continueRequest(Entry entry) {
    require(
        requestStart != null
            && entry instanceof TransferEntry transfer
            && transfer.request() == null
            && transfer.bankId() == requestStart.bankId()
            && transfer.origin().equals(requestStart.origin()),
        "expected a further transfer of the previous entry's request");
  }

  private void replayTransfer(TransferEntry entry) {
    TransferKind kind = entry.transfer().getKind();
    if (kind.usesNetworkTime()) {
      if (entry.networkTimeMillis() < networkTimeMillis) {
        throw new VerificationException(
            "networkTimeMillis=%d, expected at least the %d of an earlier entry"
                .formatted(entry.networkTimeMillis(), networkTimeMillis));
      }
      networkTimeMillis = entry.networkTimeMillis();
    }
    if (kind == TransferKind.EXPIRY && !hasOpenRequest()) {
      require(
          ledger.expireReservation(entry.origin(), networkTimeMillis),
          "no open reservation is past its deadline");
      return;
    }
    if (!hasOpenRequest()) {
      beginRequest(entry);
    }
    RequestHeader header = Objects.requireNonNull(requestHeader);
    if (!entry.transfer().isPlain()) {
      header.validateExtendedTransfer(kind);
    }
    remainingRequestEntryCount--;
    ledger.replayTransfer(header, entry);
  }

  private void beginRequest(TransferEntry entry) {
    RequestSignature request = entry.request();
    if (request == null) {
      throw new VerificationException("the transfer belongs to no signed request");
    }
    if (entry.origin().timestampMillis() > request.header().expiryMillis()) {
      throw new VerificationException(
          "timestampMillis=%d, expected at most the request's expiryMillis=%d"
              .formatted(entry.origin().timestampMillis(), request.header().expiryMillis()));
    }
    requestStart = entry;
    remainingRequestEntryCount = request.getEntryCount();
    requestHeader = request.header();
  }

  private void replayCommand(CommandEntry entry) {
    require(
        entry.origin().timestampMillis() <= entry.getCommand().getMaxTimestampMillis(),
        "the command had expired");
    EncodedCommand encoded = new EncodedCommand(entry.signedCommand().toBytes());
    networkTimeMillis = Math.max(networkTimeMillis, entry.getMinNetworkTimeMillis());
    // A batch's limit on the state only drops commands, so it has no effect on an entry.
    ledger.executeCommand(entry.origin(), encoded, networkTimeMillis, Payload.NO_STATE_LIMIT);
    if (executed.isEmpty()) {
      CommandError error = ledger.findCommandError(encoded);
      throw new VerificationException(
          "execution drops the command" + (error == null ? "" : ": " + error.detail()));
    }
  }

  private static String describeOutcome(Entry entry) {
    return switch (entry) {
      case TransferEntry transfer ->
          "result=" + transfer.result().getName() + " " + transfer.links();
      case CommandEntry command ->
          "result="
              + command.result().getName()
              + " at operation "
              + command.failedOperationIndex()
              + (command.lagDayCount() == 0 ? "" : " with lagDayCount=" + command.lagDayCount());
      case MembershipEntry membership -> "previousPosition=" + membership.previousPosition();
      case TopologyEntry topology -> topology.toString();
    };
  }

  private static void require(boolean condition, String reason) {
    if (!condition) {
      throw new VerificationException(reason);
    }
  }
}
