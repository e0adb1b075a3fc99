package io.kestrel.core.merge;

import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import java.util.List;
import java.util.stream.Stream;

/**
 * The last committed cut of each ended term, oldest first. The cuts of a term form a line, so this
 * list identifies every committed cut. In a certified snapshot it therefore proves the commit of
 * cuts whose acceptances have been pruned from every log.
 */
public record TermHistory(List<CutId> lastCuts) implements Encodable {
  public static final TermHistory EMPTY = new TermHistory(List.of());

  /** How many terms are retained after every cluster has accepted a later one. */
  static final int RETAINED_TERM_COUNT = 1024;

  private static final int MAX_DECODED_TERM_COUNT = 1 << 25;

  public TermHistory {
    lastCuts = List.copyOf(lastCuts);
  }

  public static TermHistory decode(ByteReader reader) {
    return new TermHistory(reader.readList(MAX_DECODED_TERM_COUNT, CutId::decode));
  }

  /**
   * Returns the history after the term of {@code lastCut}.
   *
   * @param oldestAcceptedCut the lowest {@code acceptedCut} of the chains' last executed headers
   */
  TermHistory appendTerm(CutId lastCut, CutId oldestAcceptedCut) {
    long passedCount = lastCuts.stream().filter(oldestAcceptedCut::isAfter).count();
    return new TermHistory(
        Stream.concat(lastCuts.stream(), Stream.of(lastCut))
            .skip(Math.max(0, passedCount - RETAINED_TERM_COUNT))
            .toList());
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeList(lastCuts);
  }
}
