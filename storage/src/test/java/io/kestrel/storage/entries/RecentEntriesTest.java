package io.kestrel.storage.entries;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RecentEntriesTest {
  private final RecentEntries entries = new RecentEntries(SegmentLayout.DEFAULT, 1 << 20);

  @Test
  void retainsRecentCutsAgainAfterAWriteBacklog() {
    appendAndWriteCut(300_000);

    for (int index = 0; index < 10; index++) {
      appendAndWriteCut(10_000);
    }

    assertThat(entries.getFirstPosition()).isLessThan(entries.getSize() - 50_000);
  }

  private void appendAndWriteCut(int entryCount) {
    for (int index = 0; index < entryCount; index++) {
      entries.appendAll(new byte[1], new int[] {0, 1}, 1);
    }
    entries.finishCut();
    entries.listUnwrittenBlocks().forEach(entries::markWritten);
  }
}
