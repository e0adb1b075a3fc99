package io.kestrel.client;

import io.kestrel.protocol.api.Acknowledgement;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.receipt.FrameBytes;
import io.kestrel.protocol.transfer.Request;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One voter falsely says that the bank has migrated. */
class MigrationHintTest extends ScriptedTestBase {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void plainTransferIsSavedBeforeItsFirstRequestExpires(int liarIndex) {
    getHome().getVoters().forEach(voter -> voter.overrideCalls(MigrationHintTest::refuseVersion2));
    getHome()
        .getVoters()
        .get(liarIndex)
        .filterOutput(
            frame ->
                frame.hasAcknowledgement()
                    ? frame.toBuilder()
                        .setAcknowledgement(Acknowledgement.newBuilder().setBankMigrated(true))
                        .build()
                    : frame);

    assertSaved(openBank(createBuilder()).submit(createTransfer(1)), Duration.ofSeconds(2));
  }

  private static @Nullable ServerFrame refuseVersion2(ClientFrame call) {
    return call.hasSubmit()
            && !FrameBytes.decode(call.getSubmit().getRequest(), Request::decode)
                .getHeader()
                .isLegacy()
        ? createFailure(ErrorCode.NOT_MIGRATED)
        : null;
  }
}
