package io.kestrel.client.pkcs11;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKR_DEVICE_REMOVED;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.xipki.pkcs11.wrapper.PKCS11Exception;

class TokenExecutorTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final AtomicLong nowNanos = new AtomicLong();
  private final CompletableFuture<String> blockedResult = new CompletableFuture<>();
  private final TokenExecutor executor =
      new TokenExecutor(Pkcs11Uri.parse("pkcs11:object=key?module-path=library.so"), nowNanos::get);

  @AfterEach
  void stopExecutor() {
    blockedResult.complete("late");
    executor.shutDownAfter(() -> {});
  }

  @Test
  void callsAFailedTokenAgainOnlyAfterTheRetryInterval() {
    Callable<String> failingCall =
        () -> {
          throw new PKCS11Exception(CKR_DEVICE_REMOVED, "CKR_DEVICE_REMOVED");
        };
    assertThatThrownBy(() -> executor.executeCall(failingCall, TIMEOUT))
        .hasMessageContaining("CKR_DEVICE_REMOVED");
    assertThatThrownBy(() -> executor.executeCall(() -> "signature", TIMEOUT))
        .hasMessageContaining("CKR_DEVICE_REMOVED");

    nowNanos.addAndGet(TokenExecutor.RETRY_INTERVAL.toNanos());
    assertThat(executor.executeCall(() -> "signature", TIMEOUT)).isEqualTo("signature");
  }

  @Test
  void queuesNoCallBehindOneThatTimedOut() {
    assertThatThrownBy(() -> executor.executeCall(blockedResult::get, Duration.ofMillis(1)))
        .hasMessageContaining("did not answer in 1 ms");

    nowNanos.addAndGet(TokenExecutor.RETRY_INTERVAL.toNanos());
    assertThatThrownBy(() -> executor.executeCall(() -> "signature", TIMEOUT))
        .hasMessageContaining("did not answer in 1 ms");
  }
}
