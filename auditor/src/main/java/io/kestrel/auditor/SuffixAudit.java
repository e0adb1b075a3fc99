package io.kestrel.auditor;

import static java.util.Objects.requireNonNull;

import io.kestrel.core.execution.snapshot.Snapshot;
import io.kestrel.ledger.EntryReplayer;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.EntryKeys;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.Returns;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Audits the entries after a trusted snapshot. It keeps their keys in memory, and compares the
 * earlier entries with them, so those need no replay and no index.
 *
 * <p>The caller passes the suffix to {@link #addEntry}, then each earlier entry to {@link
 * #compareEarlierEntry}, and then calls {@link #finishAudit}. Each throws {@link
 * VerificationException}, except for a finding on keys.
 */
public final class SuffixAudit {
  private record RecordedReturn(
      long position,
      TransferEntry entry,
      long originalPosition,
      @Nullable TransferKey previousKey) {}

  private final SigningContext signing;
  private final EntryReplayer replayer;
  private final long firstPosition;
  private final KeyFindings keyFindings = new KeyFindings();
  private final List<byte[]> entries = new ArrayList<>();
  private final List<RecordedRequest> requests = new ArrayList<>();
  private final List<RecordedReturn> returns = new ArrayList<>();
  private final Map<TransferKey, Long> positionsByKey = new HashMap<>();

  /** The keys that the prefix must record, each with a position that refers to it. */
  private final Map<TransferKey, Long> requiredKeys = new HashMap<>();

  private final Set<Long> originalPositions = new HashSet<>();
  private final Map<TransferKey, Long> earlierPositionsByKey = new ConcurrentHashMap<>();
  private final Map<Long, byte[]> earlierEntries = new ConcurrentHashMap<>();

  public SuffixAudit(Genesis genesis, Snapshot trusted) {
    signing = new SigningContext(Ed25519.INSTANCE, genesis.getNetworkId());
    firstPosition = trusted.frontier().getSize();
    replayer = trusted.createReplayer(genesis, Ed25519.INSTANCE);
  }

  /** Returns the state after the entries so far. */
  public Ledger getLedger() {
    return replayer.getLedger();
  }

  public void addEntry(byte[] bytes) {
    long position = firstPosition + entries.size();
    entries.add(bytes);
    if (!(replayEntry(position, bytes) instanceof TransferEntry entry)) {
      return;
    }
    if (RecordedRequest.isSigned(entry)) {
      if (entry.request() != null) {
        requests.add(RecordedRequest.createEmpty(position, entry.request(), getLedger()));
      }
      requests.getLast().entries().add(bytes);
    }
    requireKey(entry.findDuplicateKey(), position);
    if (entry.transfer().action() instanceof Action.Return action
        && entry.result() != ResultCode.RETURN_CONFLICT) {
      TransferKey previousKey = Returns.findPreviousKey(entry.bankId(), entry.transfer());
      returns.add(new RecordedReturn(position, entry, action.originalPosition(), previousKey));
      originalPositions.add(action.originalPosition());
      requireKey(previousKey, position);
    }
    for (TransferKey key : EntryKeys.listKeys(bytes)) {
      Long recordedPosition = positionsByKey.putIfAbsent(key, position);
      if (recordedPosition != null) {
        keyFindings.addFinding(DuplicateFinder.createFinding(position, recordedPosition));
      }
    }
  }

  /** Thread-safe. */
  public void compareEarlierEntry(long position, byte[] bytes) {
    for (TransferKey key : EntryKeys.listKeys(bytes)) {
      Long laterPosition = positionsByKey.get(key);
      if (laterPosition != null) {
        keyFindings.addFinding(DuplicateFinder.createFinding(laterPosition, position));
      }
      if (requiredKeys.containsKey(key)) {
        earlierPositionsByKey.put(key, position);
        earlierEntries.put(position, bytes);
      }
    }
    if (originalPositions.contains(position)) {
      earlierEntries.put(position, bytes);
    }
  }

  /** Returns the findings on keys. */
  public List<Finding> finishAudit() {
    if (replayer.isInsideRequest()) {
      throw createFailure(
          new Finding(firstPosition + entries.size(), "the ledger ends inside a request"));
    }
    Finding forged =
        requests.parallelStream()
            .flatMap(request -> Stream.ofNullable(request.verifySignature(signing)))
            .findFirst()
            .orElse(null);
    if (forged != null) {
      throw createFailure(forged);
    }
    requiredKeys.forEach(
        (key, position) -> {
          if (!earlierPositionsByKey.containsKey(key)) {
            keyFindings.addFinding(
                new Finding(position, "no earlier entry records the key that it refers to"));
          }
        });
    returns.forEach(this::checkReturn);
    return keyFindings.listFindings();
  }

  private Entry replayEntry(long position, byte[] bytes) {
    try {
      return replayer.replayEntry(bytes);
    } catch (DecodeException | VerificationException exception) {
      throw createFailure(new Finding(position, String.valueOf(exception.getMessage())));
    }
  }

  private void requireKey(@Nullable TransferKey key, long position) {
    if (key != null && !positionsByKey.containsKey(key)) {
      requiredKeys.put(key, position);
    }
  }

  private void checkReturn(RecordedReturn recorded) {
    TransferKey key = recorded.previousKey();
    Long previousPosition =
        key == null ? null : positionsByKey.getOrDefault(key, earlierPositionsByKey.get(key));
    if (key != null && previousPosition == null) {
      throw createFailure(new Finding(recorded.position(), "no entry records the previous return"));
    }
    String mismatch =
        recorded.originalPosition() >= recorded.position()
            ? "originalPosition=%d, expected an earlier entry"
                .formatted(recorded.originalPosition())
            : Returns.findMismatch(
                recorded.entry().bankId(),
                recorded.entry().transfer(),
                getEntry(recorded.originalPosition()),
                previousPosition == null ? null : (TransferEntry) getEntry(previousPosition));
    if (mismatch != null) {
      throw createFailure(new Finding(recorded.position(), mismatch));
    }
  }

  private Entry getEntry(long position) {
    return Entry.fromBytes(
        position < firstPosition
            ? requireNonNull(earlierEntries.get(position))
            : entries.get((int) (position - firstPosition)));
  }

  private static VerificationException createFailure(Finding finding) {
    return new VerificationException(String.valueOf(new AuditFailure(finding).getMessage()));
  }
}
