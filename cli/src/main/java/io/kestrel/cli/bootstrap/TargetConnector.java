package io.kestrel.cli.bootstrap;

import io.kestrel.protocol.membership.HostPort;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Finds a target that answers one client. The kernel accepts connections for a hung process too, so
 * only a first byte counts as an answer. Until then the client has sent just its TLS hello, which
 * any other target can take.
 */
final class TargetConnector {
  private static final int CONNECT_TIMEOUT_MILLIS = 1_000;
  private static final int HELLO_TIMEOUT_MILLIS = 30_000;
  private static final int RESPONSE_TIMEOUT_MILLIS = 750;
  private static final int POLL_INTERVAL_MILLIS = 25;
  private static final int MAX_HELLO_BYTES = 32 << 10;

  private final Socket client;
  private final byte[] hello = new byte[MAX_HELLO_BYTES];
  private int helloSizeBytes;

  private TargetConnector(Socket client) {
    this.client = client;
  }

  /**
   * Tries {@code addresses} in random order, and then a silent one without a timeout, since all may
   * be slow. Every byte that this method reads from either side has been passed on when it returns.
   */
  static Socket connectToTarget(Socket client, List<String> addresses) throws IOException {
    client.setTcpNoDelay(true);
    TargetConnector connector = new TargetConnector(client);
    List<String> attempts = new ArrayList<>(addresses);
    Collections.shuffle(attempts);
    for (int index = 0; index < attempts.size(); index++) {
      Socket target = new Socket();
      try {
        if (tryConnect(target, attempts.get(index))) {
          target.getOutputStream().write(connector.hello, 0, connector.helloSizeBytes);
          if (index >= addresses.size() || connector.awaitResponse(target)) {
            return target;
          }
          attempts.add(attempts.get(index));
        }
      } catch (IOException exception) {
        target.close();
        throw exception;
      }
      target.close();
    }
    throw new IOException("none of addresses=" + addresses + " accepts a connection");
  }

  private static boolean tryConnect(Socket target, String address) {
    HostPort hostPort = HostPort.parse(address);
    try {
      target.setTcpNoDelay(true);
      target.connect(
          new InetSocketAddress(hostPort.host(), hostPort.port()), CONNECT_TIMEOUT_MILLIS);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** Returns whether {@code target} answers in time. */
  private boolean awaitResponse(Socket target) throws IOException {
    if (helloSizeBytes == 0) {
      client.setSoTimeout(HELLO_TIMEOUT_MILLIS);
      forwardHelloBytes(target);
      client.setSoTimeout(0);
    }
    target.setSoTimeout(POLL_INTERVAL_MILLIS);
    for (int count = 0; count < RESPONSE_TIMEOUT_MILLIS / POLL_INTERVAL_MILLIS; count++) {
      if (client.getInputStream().available() > 0) {
        forwardHelloBytes(target);
      }
      try {
        client.getOutputStream().write(target.getInputStream().readNBytes(1));
        target.setSoTimeout(0);
        return true;
      } catch (SocketTimeoutException _) {
        // The target may be waiting for a further segment of the hello.
      }
    }
    return false;
  }

  private void forwardHelloBytes(Socket target) throws IOException {
    int byteCount =
        client.getInputStream().read(hello, helloSizeBytes, hello.length - helloSizeBytes);
    if (byteCount <= 0) {
      throw new EOFException("the hello is incomplete or exceeds maxBytes=" + MAX_HELLO_BYTES);
    }
    target.getOutputStream().write(hello, helloSizeBytes, byteCount);
    helloSizeBytes += byteCount;
  }
}
