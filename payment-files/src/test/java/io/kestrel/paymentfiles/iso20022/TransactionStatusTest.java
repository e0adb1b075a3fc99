package io.kestrel.paymentfiles.iso20022;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.testkit.fixture.KestrelProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.util.EnumSet;
import org.junit.jupiter.api.Test;

class TransactionStatusTest {
  @Test
  void givesEachFailedTransferItsDocumentedReasonCode() throws IOException {
    String page = Files.readString(KestrelProcess.CHECKOUT.resolve("docs/status-reports.md"));
    for (ResultCode result : ResultCode.values()) {
      String code = TransactionStatus.getReasonCode(result);
      if (!code.equals("NARR")
          || EnumSet.range(ResultCode.UNKNOWN_BANK, ResultCode.BALANCE_OVERFLOW).contains(result)) {
        assertThat(page).containsPattern("\\| `%s` \\|.*`%s`".formatted(code, result.getName()));
      }
    }
  }
}
