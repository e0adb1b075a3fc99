package io.kestrel.command;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class TimeoutOptionTest {
  @Test
  void reportsTheCauseOfAnSdkCallWhoseDeadlineStartedLate() {
    TimeoutOption option = CommandLine.populateCommand(new TimeoutOption(), "--timeout", "10ms");
    CompletableFuture<Void> call = new CompletableFuture<>();
    CompletableFuture.delayedExecutor(1_500, TimeUnit.MILLISECONDS)
        .execute(() -> call.completeExceptionally(new IllegalStateException("no quorum")));

    assertThatThrownBy(() -> option.awaitSdkCall(call)).hasMessage("no quorum");
  }
}
