package io.kestrel.core.chain;

import io.kestrel.core.store.WriteAheadLog;
import io.kestrel.protocol.InvariantViolation;
import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.Certificate;
import io.kestrel.protocol.batch.CertifiedBatch;
import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.runtime.Diagnostics;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The replica's records in the write-ahead log. Batches of all chains and the vote state share one
 * log, so that the sync of a lock also makes its payload and its imports durable.
 */
public final class ReplicaLog {
  /** The proposals stored for {@link #proposalHeight}: at most one for each view. */
  private final Map<Hash, LogLocation> proposalLocations = new LinkedHashMap<>();

  private final WriteAheadLog log;
  private long voteWriteCount;
  private long durableVoteWriteCount;
  private long proposalHeight;
  private byte[] voteState = new byte[0];
  private long voteStateAddress = Long.MAX_VALUE;

  public ReplicaLog(WriteAheadLog log) {
    this.log = log;
  }

  /** Writes the first vote state to {@code log}, which must be empty. */
  public static void format(WriteAheadLog log, byte[] voteState, Runnable onDurable) {
    log.replay(
        (_, _) -> {
          throw new IllegalStateException(
              "the log is not empty; a replica that has run must not be formatted");
        });
    new ReplicaLog(log).writeVoteState(voteState, onDurable);
  }

  /**
   * Visits the certified batches and the committed cuts in log order, and recovers the vote state.
   */
  public void replay(
      BiConsumer<CertifiedBatch, LogLocation> visitor,
      Consumer<CutId> cutVisitor,
      Diagnostics diagnostics) {
    Map<Hash, Batch> proposals = new HashMap<>();
    boolean intact =
        log.replay(
            (address, bytes) -> {
              switch (ByteReader.decode(bytes, LogRecord::decode)) {
                case LogRecord.ReceivedBatch(CertifiedBatch batch) ->
                    visitor.accept(batch, createLocation(address, batch.batch()));
                case LogRecord.ProposedBatch(Batch batch) -> {
                  indexProposal(batch, address);
                  proposals.keySet().retainAll(proposalLocations.keySet());
                  proposals.put(batch.getHeaderHash(), batch);
                }
                case LogRecord.ProposalCertificate(Hash headerHash, Certificate certificate) -> {
                  Batch batch = proposals.get(headerHash);
                  LogLocation location = proposalLocations.get(headerHash);
                  if (batch != null && location != null) {
                    visitor.accept(new CertifiedBatch(certificate, batch), location);
                  }
                }
                case LogRecord.CommittedCut(CutId cut) -> cutVisitor.accept(cut);
                case LogRecord.VoteState(byte[] state) -> {
                  voteState = state;
                  voteStateAddress = address;
                }
              }
            });
    if (!intact) {
      diagnostics.recordEvent("log_damaged", "votes wait until a restart nonce is certified");
      writeVoteState(new byte[0], () -> {});
      log.acknowledgeDamage();
    }
  }

  /** Returns the engine's last state, or null if the log is new or was damaged. */
  public byte @Nullable [] getVoteState() {
    return voteState.length == 0 ? null : voteState;
  }

  public void writeVoteState(byte[] state, Runnable onDurable) {
    voteState = state;
    voteStateAddress = log.append(new LogRecord.VoteState(state));
    voteWriteCount++;
    log.sync(
        () -> {
          durableVoteWriteCount++;
          onDurable.run();
        });
  }

  /** Calls {@code onDurable} once every record so far is on disk. */
  public void sync(Runnable onDurable) {
    log.sync(onDurable);
  }

  /** Returns the number, from 1, of the oldest vote state that is not durable, or 0. */
  public long getOldestPendingVoteWrite() {
    return voteWriteCount > durableVoteWriteCount ? durableVoteWriteCount + 1 : 0;
  }

  /** Returns whether storing further batches may wait for the disk. */
  public boolean hasWriteBacklog() {
    return log.hasWriteBacklog();
  }

  public long countPendingVoteWrites() {
    return voteWriteCount - durableVoteWriteCount;
  }

  /** Appends a proposal for the next height of the replica's own chain, unless it is stored. */
  public void storeProposal(Batch batch) {
    if (!proposalLocations.containsKey(batch.getHeaderHash())) {
      indexProposal(batch, log.append(new LogRecord.ProposedBatch(batch)));
    }
  }

  public @Nullable Batch findProposal(Hash headerHash) {
    LogLocation location = proposalLocations.get(headerHash);
    return location == null ? null : readBatch(location);
  }

  LogLocation storeCertified(CertifiedBatch certified) {
    Hash headerHash = certified.batch().getHeaderHash();
    LogLocation location = proposalLocations.get(headerHash);
    if (location == null) {
      return appendBatch(certified);
    }
    log.append(new LogRecord.ProposalCertificate(headerHash, certified.certificate()));
    return location;
  }

  LogLocation appendBatch(CertifiedBatch certified) {
    return createLocation(log.append(new LogRecord.ReceivedBatch(certified)), certified.batch());
  }

  void storeCommittedCut(CutId cut) {
    log.append(new LogRecord.CommittedCut(cut));
  }

  /** Returns the batch at {@code location}, or null if it is pruned or damaged. Thread-safe. */
  public @Nullable Batch readBatch(LogLocation location) {
    byte[] bytes = log.read(location.address());
    if (bytes == null) {
      return null;
    }
    return switch (ByteReader.decode(bytes, LogRecord::decode)) {
      case LogRecord.ReceivedBatch(CertifiedBatch batch) -> batch.batch();
      case LogRecord.ProposedBatch(Batch batch) -> batch;
      default -> throw new InvariantViolation("no batch at log address=" + location.address());
    };
  }

  /** Lets the log delete what precedes {@code batchAddress}, the proposals and the vote state. */
  void prune(long batchAddress, long ownChainHeight) {
    long address = batchAddress;
    if (proposalHeight > ownChainHeight) {
      // A cluster without a quorum keeps its proposals while the other chains grow.
      proposalLocations.replaceAll(
          (_, location) -> location.address() < batchAddress ? copyProposal(location) : location);
      for (LogLocation location : proposalLocations.values()) {
        address = Math.min(address, location.address());
      }
    }
    if (voteStateAddress < address || voteStateAddress == Long.MAX_VALUE) {
      voteStateAddress = log.append(new LogRecord.VoteState(voteState));
    }
    long firstKeptAddress = Math.min(address, voteStateAddress);
    log.sync(() -> log.prune(firstKeptAddress));
  }

  /** A damaged proposal keeps its location, so that the next replay reports it. */
  private LogLocation copyProposal(LogLocation location) {
    Batch batch = readBatch(location);
    return batch == null
        ? location
        : createLocation(log.append(new LogRecord.ProposedBatch(batch)), batch);
  }

  private void indexProposal(Batch batch, long address) {
    if (batch.getHeader().height() != proposalHeight) {
      proposalHeight = batch.getHeader().height();
      proposalLocations.clear();
    }
    proposalLocations.put(batch.getHeaderHash(), createLocation(address, batch));
  }

  private static LogLocation createLocation(long address, Batch batch) {
    return new LogLocation(address, batch.getPayloadBytes().length);
  }
}
