package io.kestrel.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.client.BankClient;
import io.kestrel.client.ClientSettings;
import io.kestrel.client.Outcome;
import io.kestrel.client.RegionConnection;
import io.kestrel.command.profile.ClientProfile;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.Transfer;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.Callable;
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
 * Sends open-loop load from account 1 to account 3 of a sandbox. Latency runs from a call's
 * scheduled time.
 *
 * <p>Arguments: the gateway's URL, its token file, transfers/s, the calls' form, and seconds. The
 * form is a number of JSON transfers per call, or {@code pacs008}. The baseline {@code sdk} uses no
 * gateway, and takes a profile instead of the token file.
 */
final class GatewayBenchmark {
  private static final int RAMP_SECONDS = 20;
  private static final int WARM_UP_SECONDS = 35;

  private final Queue<Socket> idleSockets = new ConcurrentLinkedQueue<>();
  private final Histogram latencyMillis = new ConcurrentHistogram(3);
  private final AtomicLong failedCallCount = new AtomicLong();
  private final int batchSize;

  /** Makes one call, and returns whether all of its transfers settled. */
  private final Callable<Boolean> call;

  private GatewayBenchmark(BankClient bank) {
    batchSize = 1;
    call =
        () ->
            bank.submit(new Transfer(UUID.randomUUID(), 1, 3, 1, "EUR", new byte[0])).join()
                    instanceof Outcome.Saved saved
                && saved.receipt().getResult() == ResultCode.OK;
  }

  private GatewayBenchmark(URI url, String token, String form) throws IOException {
    if (form.equals("pacs008")) {
      batchSize = 1;
      String[] parts =
          Files.readString(Path.of(System.getProperty("message", "examples/iso20022/pacs008.xml")))
              .replaceAll("Ccy=\"...\">[0-9.]+", "Ccy=\"EUR\">0.01")
              .split("(?<=<UETR>)[^<]*", 2);
      call =
          () ->
              sendCall(
                      url,
                      token,
                      "iso20022",
                      parts[0] + UUID.randomUUID() + parts[1],
                      "</Document>\n")
                  .contains("<TxSts>ACSC<");
    } else {
      batchSize = Integer.parseInt(form);
      call =
          batchSize == 1
              ? () ->
                  sendCall(url, token, "transfers", formatTransfer(), "}\n")
                      .contains("\"result\":\"ok\"")
              : () ->
                  sendCall(
                          url,
                          token,
                          "batches",
                          Stream.generate(GatewayBenchmark::formatTransfer)
                              .limit(batchSize)
                              .collect(Collectors.joining(",", "{\"transfers\":[", "]}")),
                          "}\n")
                      .contains("\"settled_count\":" + batchSize + ",");
    }
  }

  static void main(String[] arguments) throws IOException {
    long transfersPerSecond = Long.parseLong(arguments[2]);
    long durationSeconds = Long.parseLong(arguments[4]);
    if (!arguments[3].equals("sdk")) {
      new GatewayBenchmark(
              URI.create(arguments[0]),
              Files.readString(Path.of(arguments[1])).strip(),
              arguments[3])
          .measureLoad(transfersPerSecond, durationSeconds);
      return;
    }
    ClientProfile profile = ClientProfile.read(Path.of(arguments[1]));
    try (RegionConnection connection = profile.openConnection(ClientSettings.DEFAULT)) {
      new GatewayBenchmark(connection.openBank(1, profile.keyId(), profile.readSigner()))
          .measureLoad(transfersPerSecond, durationSeconds);
    }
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
        double rateShare = Math.clamp((offset + warmUpNanos) / (RAMP_SECONDS * 1e9), 0.05, 1);
        offset += (long) (intervalNanos / rateShare);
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
      isSettled = call.call();
    } catch (Exception _) {
      isSettled = false;
    }
    if (isMeasured && isSettled) {
      latencyMillis.recordValue(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - scheduledNanos));
    } else if (isMeasured) {
      failedCallCount.incrementAndGet();
    }
  }

  private static String formatTransfer() {
    return "{\"transfer_id\":\""
        + UUID.randomUUID()
        + "\",\"payer_account\":1,\"payee_account\":3,\"amount\":\"0.01\",\"currency\":\"EUR\"}";
  }

  /**
   * Uses a plain socket, so that the generator costs little. Returns a successful response, which
   * ends with {@code responseSuffix}.
   */
  private String sendCall(URI url, String token, String path, String body, String responseSuffix)
      throws IOException {
    Socket idleSocket = idleSockets.poll();
    Socket socket = idleSocket != null ? idleSocket : new Socket(url.getHost(), url.getPort());
    socket
        .getOutputStream()
        .write(
            "POST /v1/%s HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
                .formatted(path, url.getAuthority(), token, body.getBytes(UTF_8).length, body)
                .getBytes(UTF_8));
    byte[] buffer = new byte[4096];
    String response = "";
    while (!response.endsWith(responseSuffix)) {
      int byteCount = socket.getInputStream().read(buffer);
      response += new String(buffer, 0, Math.max(0, byteCount), UTF_8);
      if (byteCount < 0 || !response.startsWith("HTTP/1.1 200")) {
        socket.close();
        throw new IOException("incomplete or unsuccessful response: " + response);
      }
    }
    idleSockets.add(socket);
    return response;
  }
}
