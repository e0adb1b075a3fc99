package io.kestrel.core.stage;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.codec.ByteReader;
import org.junit.jupiter.api.Test;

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

  private static CutId createCut(int term) {
    return new CutId(0, term, term % 3, term + 1L);
  }
}
