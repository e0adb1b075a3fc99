package io.kestrel.core.stage;

import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.membership.Configuration;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * How far the chains have executed after a cut. It is the same on every replica, and is all that
 * ordering needs from a snapshot.
 *
 * @param networkEpochStart the last cut of the previous network epoch
 * @param chains the current clusters' chains, in ascending order of cluster ID
 * @param networkTimeMillis the latest time that a majority of the chains has reached; 0 before
 *     rules version 3
 * @param clockLeads empty before rules version 4
 */
public record ExecutionPoint(
    CutId cut,
    CutId networkEpochStart,
    List<ChainPoint> chains,
    TermHistory termHistory,
    DayHistory dayHistory,
    long networkTimeMillis,
    ClockLeads clockLeads) {
  /** The point without chains. No replica can continue from it. */
  public static final ExecutionPoint EMPTY =
      new ExecutionPoint(
          CutId.GENESIS, CutId.GENESIS, List.of(), TermHistory.EMPTY, DayHistory.EMPTY);

  /** Creates a point without a network time. */
  public ExecutionPoint(
      CutId cut,
      CutId networkEpochStart,
      List<ChainPoint> chains,
      TermHistory termHistory,
      DayHistory dayHistory) {
    this(cut, networkEpochStart, chains, termHistory, dayHistory, 0, ClockLeads.EMPTY);
  }

  /** A chain's last executed header, and the configuration that certifies the next one. */
  public record ChainPoint(BatchHeader header, Configuration nextConfiguration)
      implements Encodable {
    static ChainPoint decode(ByteReader reader) {
      return new ChainPoint(BatchHeader.decode(reader), Configuration.decode(reader));
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.write(header).write(nextConfiguration);
    }
  }

  /** Returns the point of a network that has executed nothing. */
  public static ExecutionPoint createInitial(Hash networkId, List<Configuration> configurations) {
    List<ChainPoint> chains =
        configurations.stream()
            .sorted(Comparator.comparingInt(Configuration::clusterId))
            .map(first -> new ChainPoint(BatchHeader.createOrigin(networkId, first), first))
            .toList();
    return new ExecutionPoint(
        CutId.GENESIS, CutId.GENESIS, chains, TermHistory.EMPTY, DayHistory.EMPTY);
  }

  public static ExecutionPoint decode(ByteReader reader, int snapshotVersion) {
    boolean hasHistories = snapshotVersion >= 2;
    return new ExecutionPoint(
        CutId.decode(reader),
        CutId.decode(reader),
        reader.readList(ChainHeights.MAX_CLUSTER_COUNT, ChainPoint::decode),
        hasHistories ? TermHistory.decode(reader) : TermHistory.EMPTY,
        hasHistories ? DayHistory.decode(reader) : DayHistory.EMPTY,
        snapshotVersion >= 3 ? reader.readNonNegativeLong("networkTimeMillis") : 0,
        snapshotVersion >= 4 ? ClockLeads.decode(reader) : ClockLeads.EMPTY);
  }

  /** Returns the newest cut of each term up to this point, if it is after {@code executedCut}. */
  public List<CutId> listCommittedCutsAfter(CutId executedCut) {
    return Stream.concat(
            termHistory.terms().stream().map(TermHistory.Term::lastCut), Stream.of(cut))
        .filter(committed -> committed.isAfter(executedCut))
        .toList();
  }

  public NavigableMap<Integer, Long> getHeights() {
    NavigableMap<Integer, Long> heights = new TreeMap<>();
    for (ChainPoint chain : chains) {
      heights.put(chain.header().clusterId(), chain.header().height());
    }
    return heights;
  }

  public void encode(ByteWriter writer, int snapshotVersion) {
    writer.write(cut).write(networkEpochStart).writeList(chains);
    if (snapshotVersion >= 2) {
      writer.write(termHistory).write(dayHistory);
    }
    if (snapshotVersion >= 3) {
      writer.writeLong(networkTimeMillis);
    }
    if (snapshotVersion >= 4) {
      writer.write(clockLeads);
    }
  }
}
