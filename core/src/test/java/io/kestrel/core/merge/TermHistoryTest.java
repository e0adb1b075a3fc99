package io.kestrel.core.merge;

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
      history = history.appendTerm(createCut(term), createCut(3));
    }
    assertThat(history.lastCuts()).hasSize(TERM_COUNT);

    history = history.appendTerm(createCut(TERM_COUNT), createCut(TERM_COUNT));
    assertThat(history.lastCuts())
        .hasSize(TermHistory.RETAINED_TERM_COUNT + 1)
        .endsWith(createCut(TERM_COUNT));
    assertThat(ByteReader.decode(history.toBytes(), TermHistory::decode)).isEqualTo(history);
  }

  private static CutId createCut(int term) {
    return new CutId(0, term, term % 3, term + 1L);
  }
}
