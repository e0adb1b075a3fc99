package io.kestrel.command;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.KestrelException;
import io.kestrel.client.internal.session.Failures;
import io.kestrel.protocol.api.ErrorCode;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RetriesTest {
  @Test
  void repeatsReadOnlyWhileItIsThrottled() {
    Iterator<ErrorCode> codes =
        List.of(ErrorCode.QUOTA_EXCEEDED, ErrorCode.OVERLOADED, ErrorCode.NOT_FOUND).iterator();

    assertThatThrownBy(
            () ->
                Retries.awaitRead(
                    () ->
                        CompletableFuture.failedFuture(
                            new KestrelException(Failures.create(codes.next(), "test"))),
                    Duration.ofMinutes(1)))
        .hasMessageContaining("NOT_FOUND");
  }
}
