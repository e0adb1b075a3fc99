package io.kestrel.cli.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.state.SentIds;
import io.kestrel.client.state.StateFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReleasedSentIdsTest {
  private static final int BANK_ID = 3;
  private static final UUID SENT_ID = UUID.fromString("00000000-0000-4000-8000-000000000001");
  private static final UUID NEW_ID = new UUID(7, 7);

  @ParameterizedTest
  @ValueSource(strings = {"0.2.0", "0.3.0"})
  void keepsAndExtendsTheSentIds(String version, @TempDir Path directory) throws IOException {
    var _ =
        StoredLedger.unpackArchive(
            StoredLedger.ARCHIVE_DIRECTORY.resolveSibling("sandboxes/" + version + ".zip"),
            directory);
    SentIds ids = new StateFile(directory.resolve("client.state")).getSentIds();
    assertThat(ids.findOpenExpiryMillis(BANK_ID, NEW_ID)).isZero();

    var _ = ids.recordSent(BANK_ID, List.of(NEW_ID), 9);
    ids.sync();

    SentIds restarted = new StateFile(directory.resolve("client.state")).getSentIds();
    assertThat(restarted.findOpenExpiryMillis(BANK_ID, SENT_ID)).isPositive();
    assertThat(restarted.findOpenExpiryMillis(BANK_ID, NEW_ID)).isEqualTo(9);
  }
}
