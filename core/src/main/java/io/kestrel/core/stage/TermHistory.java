package io.kestrel.core.stage;

import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.genesis.Topology;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The last committed cut of each ended term, oldest first. The cuts of a term form a line, so this
 * list identifies every committed cut. In a certified snapshot it therefore proves the commit of
 * cuts whose acceptances have been pruned from every log.
 */
public record TermHistory(List<Term> terms) implements Encodable {
  public static final TermHistory EMPTY = new TermHistory(List.of());

  /**
   * Slack for single replicas: this many terms stay after every cluster has accepted a later one.
   */
  static final int RETAINED_TERM_COUNT = 1024;

  private static final int MAX_DECODED_TERM_COUNT = 1 << 25;

  /**
   * An ended term.
   *
   * @param coversAcceptances whether {@code lastCut} covers a majority's acceptances of cuts of its
   *     term. Whoever holds its batches then holds the proof of all earlier terms' commits.
   */
  public record Term(CutId lastCut, boolean coversAcceptances) implements Encodable {
    static Term decode(ByteReader reader) {
      return new Term(CutId.decode(reader), reader.readBoolean());
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.write(lastCut).writeBoolean(coversAcceptances);
    }
  }

  public TermHistory {
    terms = List.copyOf(terms);
  }

  /** Returns a history whose first element is {@code committedCut}. */
  public static TermHistory startAt(CutId committedCut) {
    return new TermHistory(List.of(new Term(committedCut, false)));
  }

  public static TermHistory decode(ByteReader reader) {
    return new TermHistory(reader.readList(MAX_DECODED_TERM_COUNT, Term::decode));
  }

  public boolean isEmpty() {
    return terms.isEmpty();
  }

  /**
   * Returns the history after the term of {@code lastCut}, whose chains end with {@code headers}
   * and have {@code topology} after it.
   */
  public TermHistory appendTerm(
      CutId lastCut, List<BatchHeader> headers, Topology topology, Rules rules) {
    List<Integer> acceptingIds =
        headers.stream()
            .filter(BatchHeader::countsAsAcceptance)
            .filter(header -> header.merge().acceptedCut().hasSameTerm(lastCut))
            .map(BatchHeader::clusterId)
            .toList();
    boolean coversAcceptances =
        topology.hasMajority(acceptingIds::contains)
            && (lastCut.networkEpoch() == topology.networkEpoch() || !rules.hasAcceptors());
    // A non-acceptor's accepted cut stands still. A demoted one may yet need the earlier terms.
    CutId oldestAcceptedCut =
        headers.stream()
            .filter(
                header ->
                    topology.isAcceptor(header.clusterId())
                        || header.merge().networkEpoch() < topology.networkEpoch())
            .map(header -> header.merge().acceptedCut())
            .min(Comparator.naturalOrder())
            .orElseThrow();
    return appendTerm(new Term(lastCut, coversAcceptances), oldestAcceptedCut);
  }

  /**
   * Appends {@code ended}, and drops the terms whose proof every cluster has held.
   *
   * @param oldestAcceptedCut the lowest {@code acceptedCut} of the chains' last executed headers
   */
  TermHistory appendTerm(Term ended, CutId oldestAcceptedCut) {
    long passedCount = terms.stream().map(Term::lastCut).filter(oldestAcceptedCut::isAfter).count();
    int firstKeptIndex = (int) Math.max(0, passedCount - RETAINED_TERM_COUNT);
    while (firstKeptIndex > 0 && !terms.get(firstKeptIndex).coversAcceptances()) {
      firstKeptIndex--;
    }
    return new TermHistory(
        Stream.concat(terms.stream(), Stream.of(ended)).skip(firstKeptIndex).toList());
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeList(terms);
  }
}
