package io.kestrel.core.merge;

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
 */
public record ExecutionPoint(
    CutId cut,
    CutId networkEpochStart,
    List<ChainPoint> chains,
    TermHistory termHistory,
    DayHistory dayHistory) {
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

  /** {@code hasHistories} is false in a snapshot of version 1. */
  public static ExecutionPoint decode(ByteReader reader, boolean hasHistories) {
    return new ExecutionPoint(
        CutId.decode(reader),
        CutId.decode(reader),
        reader.readList(ChainHeights.MAX_CLUSTER_COUNT, ChainPoint::decode),
        hasHistories ? TermHistory.decode(reader) : TermHistory.EMPTY,
        hasHistories ? DayHistory.decode(reader) : DayHistory.EMPTY);
  }

  /** Returns the newest cut of each term up to this point, if it is after {@code executedCut}. */
  List<CutId> listCommittedCutsAfter(CutId executedCut) {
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

  public void encode(ByteWriter writer, boolean hasHistories) {
    writer.write(cut).write(networkEpochStart).writeList(chains);
    if (hasHistories) {
      writer.write(termHistory).write(dayHistory);
    }
  }
}
