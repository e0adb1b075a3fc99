package io.kestrel.gateway;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.util.BufferUtil;

/**
 * Notices that a caller has closed its connection between the end of its request and the start of
 * the response. Jetty does not read the connection during that time. Thread-safe.
 */
final class DisconnectWatch {
  /** Most calls end sooner, and so cost no system call. */
  private static final Duration FIRST_PROBE_DELAY = Duration.ofMillis(500);

  private static final int PROBE_BYTES = 4 << 10;

  private final EndPoint stream;
  private final Thread handlerThread = Thread.currentThread();

  // Guarded by this.
  private boolean isWatching;
  private long firstProbeNanos;
  private boolean isInterruptible;
  private boolean hasDiscardedInput;
  private boolean isDisconnected;

  /** Called on the thread that handles the request. */
  DisconnectWatch(EndPoint stream) {
    this.stream = stream;
  }

  synchronized void startWatching() {
    isWatching = true;
    firstProbeNanos = System.nanoTime() + FIRST_PROBE_DELAY.toNanos();
  }

  /** Makes a disconnection interrupt the handler's thread. */
  synchronized void enableInterrupt() {
    isInterruptible = true;
  }

  /** Returns false if a probe has consumed a pipelined request, so the connection must close. */
  synchronized boolean stopWatching() {
    isWatching = false;
    return !hasDiscardedInput;
  }

  synchronized boolean isDisconnected() {
    return isDisconnected;
  }

  /** Closes the connection if its input has ended. Does not block. */
  synchronized void probeConnection() {
    if (!isWatching || System.nanoTime() - firstProbeNanos < 0 || !hasInputEnded()) {
      return;
    }
    isWatching = false;
    isDisconnected = true;
    HttpServer.getSocket(stream).close();
    if (isInterruptible) {
      handlerThread.interrupt();
    }
  }

  private boolean hasInputEnded() {
    ByteBuffer buffer = BufferUtil.allocate(hasDiscardedInput ? PROBE_BYTES : 1);
    try {
      int byteCount = stream.fill(buffer);
      hasDiscardedInput |= byteCount > 0;
      return byteCount < 0;
    } catch (IOException _) {
      return true;
    }
  }
}
