package io.kestrel.core.stage;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.batch.MergeFields;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.genesis.Topology;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TermHistoryTest {
  private static final int TERM_COUNT = 2 * TermHistory.RETAINED_TERM_COUNT;

  @Test
  void keepsEveryTermThatAClusterHasNotPassedAndShrinksOnceItHas() {
    TermHistory history = TermHistory.EMPTY;
    for (int term = 0; term < TERM_COUNT; term++) {
      history = history.appendTerm(new TermHistory.Term(createCut(term), true), createCut(3));
    }
    assertThat(history.terms()).hasSize(TERM_COUNT);

    TermHistory.Term last = new TermHistory.Term(createCut(TERM_COUNT), true);
    history = history.appendTerm(last, createCut(TERM_COUNT));
    assertThat(history.terms()).hasSize(TermHistory.RETAINED_TERM_COUNT + 1).endsWith(last);
    assertThat(ByteReader.decode(history.toBytes(), TermHistory::decode)).isEqualTo(history);
  }

  @Test
  void keepsEveryTermWhoseProofNoAcceptedCutCovers() {
    TermHistory history = TermHistory.EMPTY;
    for (int term = 0; term < TERM_COUNT; term++) {
      history =
          history.appendTerm(new TermHistory.Term(createCut(term), term == 5), createCut(term));
    }

    assertThat(history.terms().getFirst().lastCut()).isEqualTo(createCut(5));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nonAcceptorKeepsTermsOnlyUntilItHasEnteredTheNetworkEpoch(boolean hasEntered) {
    Topology topology = new Topology(1, List.of(0, 1), List.of(0));
    BatchHeader demoted = createHeader(1, hasEntered ? 1 : 0, createCut(0));
    TermHistory history = TermHistory.EMPTY;
    for (int term = 0; term < TERM_COUNT; term++) {
      CutId cut = new CutId(1, term, 0, term + 1L);
      history =
          history.appendTerm(
              cut, List.of(createHeader(0, 1, cut), demoted), topology, new Rules(Rules.LATEST));
    }

    assertThat(history.terms())
        .hasSize(hasEntered ? TermHistory.RETAINED_TERM_COUNT + 1 : TERM_COUNT);
  }

  private static BatchHeader createHeader(int clusterId, int networkEpoch, CutId acceptedCut) {
    MergeFields merge =
        new MergeFields(networkEpoch, acceptedCut.term(), 0, acceptedCut, CutId.GENESIS);
    return new BatchHeader(
        Hash.ZERO,
        clusterId,
        0,
        Hash.ZERO,
        acceptedCut.height(),
        Hash.ZERO,
        0,
        Hash.ZERO,
        null,
        ChainHeights.EMPTY,
        merge);
  }

  private static CutId createCut(int term) {
    return new CutId(0, term, term % 3, term + 1L);
  }
}
