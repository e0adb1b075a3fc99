package io.kestrel.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Sends open-loop load from account 1 to account 3 of a sandbox through a gateway. Latency runs
 * from a call's scheduled time. Arguments: URL, token file, transfers/s, transfers per call,
 * seconds.
 */
final class GatewayBenchmark {
  private static final int WARM_UP_SECONDS = 10;

  private final Queue<Socket> idleSockets = new ConcurrentLinkedQueue<>();
  private final Histogram latencyMillis = new ConcurrentHistogram(3);
  private final AtomicLong failedCallCount = new AtomicLong();
  private final URI url;
  private final String token;
  private final int batchSize;

  private GatewayBenchmark(URI url, String token, int batchSize) {
    this.url = url;
    this.token = token;
    this.batchSize = batchSize;
  }

  static void main(String[] arguments) throws IOException {
    new GatewayBenchmark(
            URI.create(arguments[0]),
            Files.readString(Path.of(arguments[1])).strip(),
            Integer.parseInt(arguments[3]))
        .measureLoad(Long.parseLong(arguments[2]), Long.parseLong(arguments[4]));
  }

  private void measureLoad(long transfersPerSecond, long durationSeconds) {
    long intervalNanos = TimeUnit.SECONDS.toNanos(batchSize) / transfersPerSecond;
    long warmUpNanos = TimeUnit.SECONDS.toNanos(WARM_UP_SECONDS);
    long startNanos = System.nanoTime() + warmUpNanos;
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (long offset = -warmUpNanos; offset < TimeUnit.SECONDS.toNanos(durationSeconds); ) {
        long scheduledNanos = startNanos + offset;
        boolean isMeasured = offset >= 0;
        while (System.nanoTime() < scheduledNanos) {
          LockSupport.parkNanos(scheduledNanos - System.nanoTime());
        }
        executor.execute(() -> measureCall(scheduledNanos, isMeasured));
        // The rate rises during the warm-up.
        offset +=
            intervalNanos
                + (isMeasured ? 0 : -10 * intervalNanos * (offset / 1000) / (warmUpNanos / 1000));
      }
    }
    System.out.printf(
        "settled=%d/s failed_calls=%d p50=%d ms p99=%d ms max=%d ms%n",
        latencyMillis.getTotalCount() * batchSize / durationSeconds,
        failedCallCount.get(),
        latencyMillis.getValueAtPercentile(50),
        latencyMillis.getValueAtPercentile(99),
        latencyMillis.getMaxValue());
  }

  private void measureCall(long scheduledNanos, boolean isMeasured) {
    boolean isSettled;
    try {
      isSettled =
          sendCall()
              .contains(
                  batchSize == 1 ? "\"result\":\"ok\"" : "\"settled_count\":" + batchSize + ",");
    } catch (IOException _) {
      isSettled = false;
    }
    if (isMeasured && isSettled) {
      latencyMillis.recordValue(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - scheduledNanos));
    } else if (isMeasured) {
      failedCallCount.incrementAndGet();
    }
  }

  /** Uses a plain socket, so that the generator costs little. A reply's body ends with "}\n". */
  private String sendCall() throws IOException {
    String transfers =
        Stream.generate(
                () ->
                    "{\"transfer_id\":\""
                        + UUID.randomUUID()
                        + "\",\"payer_account\":1,\"payee_account\":3,\"amount\":\"0.01\",\"currency\":\"EUR\"}")
            .limit(batchSize)
            .collect(Collectors.joining(","));
    String body = batchSize == 1 ? transfers : "{\"transfers\":[" + transfers + "]}";
    Socket idleSocket = idleSockets.poll();
    Socket socket = idleSocket != null ? idleSocket : new Socket(url.getHost(), url.getPort());
    socket
        .getOutputStream()
        .write(
            "POST /v1/%s HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
                .formatted(
                    batchSize == 1 ? "transfers" : "batches",
                    url.getAuthority(),
                    token,
                    body.length(),
                    body)
                .getBytes(UTF_8));
    BufferedReader reply =
        new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
    for (String line = reply.readLine(); line != null; line = reply.readLine()) {
      if (line.startsWith("{")) {
        idleSockets.add(socket);
        return line;
      }
    }
    socket.close();
    throw new EOFException("the gateway closed the connection");
  }
}
