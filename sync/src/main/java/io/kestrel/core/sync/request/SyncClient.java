package io.kestrel.core.sync.request;

import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.runtime.Workers;
import io.kestrel.core.sync.message.SyncFrame;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;

/**
 * Sends requests and matches their responses, which it decodes and verifies on a worker. Each
 * request has exactly one outcome. Callers bound their requests. Used on the execution stage.
 */
public final class SyncClient {
  private record PendingRequest(PublicKey peer, Cancellable timer, Consumer<byte[]> onResponse) {}

  /** How long after its timeout a response is still reported as late. */
  private static final long LATE_RESPONSE_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final Environment environment;
  private final Map<Long, PendingRequest> pendingRequests = new HashMap<>();

  /** Starts at random, so that a response to a previous process matches no request. */
  private long nextRequestId;

  public SyncClient(Environment environment) {
    this.environment = environment;
    this.nextRequestId = environment.random().nextLong();
  }

  /** Sends a request whose late response is of no interest. */
  public <T> void sendRequest(
      PublicKey peer,
      Topic topic,
      SyncRequest request,
      long timeoutNanos,
      Function<SyncResponse, T> verifier,
      Consumer<RequestOutcome<T>> onOutcome) {
    sendRequest(peer, topic, request, timeoutNanos, verifier, onOutcome, _ -> {});
  }

  /**
   * Sends {@code request} to {@code peer}.
   *
   * @param verifier runs on a worker, and throws {@link VerificationException} to reject a response
   * @param onLateResponse receives the response time of a response that follows the timeout
   */
  public <T> void sendRequest(
      PublicKey peer,
      Topic topic,
      SyncRequest request,
      long timeoutNanos,
      Function<SyncResponse, T> verifier,
      Consumer<RequestOutcome<T>> onOutcome,
      LongConsumer onLateResponse) {
    Scheduler scheduler = environment.scheduler();
    long requestId = nextRequestId++;
    long startNanos = scheduler.getMonotonicNanos();
    Cancellable timer =
        scheduler.schedule(
            timeoutNanos,
            () -> {
              pendingRequests.put(
                  requestId,
                  new PendingRequest(
                      peer,
                      scheduler.schedule(
                          LATE_RESPONSE_NANOS, () -> pendingRequests.remove(requestId)),
                      _ -> onLateResponse.accept(scheduler.getMonotonicNanos() - startNanos)));
              environment.diagnostics().countEvent("sync_request_timeout");
              onOutcome.accept(
                  new RequestOutcome.Failed<>(RequestOutcome.Cause.TIMEOUT, "no response"));
            });
    Consumer<byte[]> onResponse =
        message -> {
          long responseTimeNanos = scheduler.getMonotonicNanos() - startNanos;
          environment
              .workers()
              .submit(
                  request instanceof SyncRequest.GetRunBlocks
                      ? Workers.Pool.READS
                      : Workers.Pool.MAINTENANCE,
                  () -> verifyResponse(request, message, responseTimeNanos, verifier),
                  outcome -> reportOutcome(peer, outcome, onOutcome));
        };
    pendingRequests.put(requestId, new PendingRequest(peer, timer, onResponse));
    environment.network().send(peer, topic, new SyncFrame(requestId, request).toBytes());
  }

  public void onResponse(PublicKey sender, long requestId, byte[] message) {
    PendingRequest pending = pendingRequests.get(requestId);
    if (pending == null || !pending.peer().equals(sender)) {
      environment.diagnostics().countEvent("sync_response_unmatched");
      return;
    }
    pendingRequests.remove(requestId);
    pending.timer().cancel();
    pending.onResponse().accept(message);
  }

  private static <T> RequestOutcome<T> verifyResponse(
      SyncRequest request,
      byte[] message,
      long responseTimeNanos,
      Function<SyncResponse, T> verifier) {
    try {
      SyncResponse response = (SyncResponse) SyncFrame.fromBytes(message).message();
      return response instanceof SyncResponse.Unavailable
          ? new RequestOutcome.Failed<>(
              RequestOutcome.Cause.UNAVAILABLE, "the peer cannot serve the request")
          : new RequestOutcome.Verified<>(
              verifier.apply(response),
              message.length,
              response.countUsefulBytes(request),
              responseTimeNanos);
    } catch (DecodeException | VerificationException exception) {
      return new RequestOutcome.Failed<>(
          RequestOutcome.Cause.INVALID, String.valueOf(exception.getMessage()));
    }
  }

  private <T> void reportOutcome(
      PublicKey peer, RequestOutcome<T> outcome, Consumer<RequestOutcome<T>> onOutcome) {
    if (outcome instanceof RequestOutcome.Failed<T> failed
        && failed.cause() == RequestOutcome.Cause.INVALID) {
      environment
          .diagnostics()
          .recordRejection("sync_response_invalid", "peer=%s: %s", peer, failed.detail());
    }
    onOutcome.accept(outcome);
  }
}
