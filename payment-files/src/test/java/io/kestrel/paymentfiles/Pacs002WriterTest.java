package io.kestrel.paymentfiles;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.testkit.fixture.KestrelProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.util.EnumSet;
import org.junit.jupiter.api.Test;

class Pacs002WriterTest {
  @Test
  void givesEachFailedTransferItsDocumentedReasonCode() throws IOException {
    String page = Files.readString(KestrelProcess.CHECKOUT.resolve("docs/file-formats.md"));

    for (ResultCode result : EnumSet.range(ResultCode.UNKNOWN_BANK, ResultCode.BALANCE_OVERFLOW)) {
      assertThat(page)
          .containsPattern(
              "\\| `%s` \\|.*`%s`"
                  .formatted(Pacs002Writer.getReasonCode(result), result.getName()));
    }
  }
}
