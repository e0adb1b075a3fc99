package io.kestrel.cli.bootstrap;

import io.kestrel.protocol.membership.HostPort;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * Finds a target that answers one client. The kernel accepts connections for a hung process too, so
 * only a first byte counts as an answer. Until then the client has sent just its TLS hello, which
 * any other target can take.
 */
final class TargetConnector {
  private static final int CONNECT_TIMEOUT_MILLIS = 1_000;
  private static final int HELLO_TIMEOUT_MILLIS = 30_000;
  private static final int RESPONSE_TIMEOUT_MILLIS = 750;
  private static final int RETRY_TIMEOUT_MILLIS = 30_000;
  private static final int POLL_INTERVAL_MILLIS = 25;
  private static final int MAX_HELLO_BYTES = 32 << 10;

  interface HostResolver {
    InetAddress[] resolveHost(String host) throws UnknownHostException;
  }

  /** The connection to a target has ended, and that of the client is still usable. */
  private static final class TargetFailure extends IOException {
    TargetFailure(IOException cause) {
      super(cause);
    }
  }

  private final Socket client;
  private final byte[] hello = new byte[MAX_HELLO_BYTES];
  private int helloSizeBytes;

  private TargetConnector(Socket client) {
    this.client = client;
  }

  /**
   * Tries {@code addresses} in random order, and then the silent ones with a longer timeout, since
   * all may be slow. Every byte that this method reads from either side has been passed on when it
   * returns.
   */
  static Socket connectToTarget(Socket client, List<String> addresses) throws IOException {
    return connectToTarget(client, addresses, InetAddress::getAllByName);
  }

  static Socket connectToTarget(Socket client, List<String> addresses, HostResolver resolver)
      throws IOException {
    client.setTcpNoDelay(true);
    TargetConnector connector = new TargetConnector(client);
    List<String> attempts = new ArrayList<>(addresses);
    Collections.shuffle(attempts);
    for (int index = 0; index < attempts.size(); index++) {
      Socket target = tryConnect(HostPort.parse(attempts.get(index)), resolver);
      if (target == null) {
        continue;
      }
      try {
        boolean isRetry = index >= addresses.size();
        if (connector.awaitResponse(
            target, isRetry ? RETRY_TIMEOUT_MILLIS : RESPONSE_TIMEOUT_MILLIS)) {
          return target;
        }
        if (!isRetry) {
          attempts.add(attempts.get(index));
        }
      } catch (TargetFailure _) {
        // A TCP proxy without a backend accepts a connection, and then closes or resets it.
      } catch (IOException exception) {
        target.close();
        throw exception;
      }
      target.close();
    }
    throw new IOException("none of addresses=" + addresses + " answers");
  }

  /** Returns a connection to the host's first IP address that accepts one, or null. */
  private static @Nullable Socket tryConnect(HostPort hostPort, HostResolver resolver)
      throws IOException {
    InetAddress[] ipAddresses;
    try {
      ipAddresses = resolver.resolveHost(hostPort.host());
    } catch (UnknownHostException _) {
      return null;
    }
    for (InetAddress ipAddress : ipAddresses) {
      Socket target = new Socket();
      try {
        target.setTcpNoDelay(true);
        target.connect(new InetSocketAddress(ipAddress, hostPort.port()), CONNECT_TIMEOUT_MILLIS);
        return target;
      } catch (IOException _) {
        target.close();
      }
    }
    return null;
  }

  /**
   * Sends the hello to {@code target}, and returns whether it answers within {@code timeoutMillis}.
   */
  private boolean awaitResponse(Socket target, int timeoutMillis) throws IOException {
    if (helloSizeBytes == 0) {
      client.setSoTimeout(HELLO_TIMEOUT_MILLIS);
      readHelloBytes();
      client.setSoTimeout(0);
    }
    int sentByteCount = 0;
    for (int pollCount = 0; pollCount < timeoutMillis / POLL_INTERVAL_MILLIS; pollCount++) {
      // The target may be waiting for a further segment of the hello.
      if (client.getInputStream().available() > 0) {
        readHelloBytes();
      }
      OptionalInt firstByte = pollTarget(target, sentByteCount);
      if (firstByte.isPresent()) {
        client.getOutputStream().write(firstByte.getAsInt());
        return true;
      }
      sentByteCount = helloSizeBytes;
    }
    return false;
  }

  /**
   * Sends the hello from {@code offset} on, and returns the response's first byte if it has
   * arrived.
   */
  private OptionalInt pollTarget(Socket target, int offset) throws TargetFailure {
    try {
      target.getOutputStream().write(hello, offset, helloSizeBytes - offset);
      target.setSoTimeout(POLL_INTERVAL_MILLIS);
      int firstByte = new DataInputStream(target.getInputStream()).readUnsignedByte();
      target.setSoTimeout(0);
      return OptionalInt.of(firstByte);
    } catch (SocketTimeoutException _) {
      return OptionalInt.empty();
    } catch (IOException exception) {
      throw new TargetFailure(exception);
    }
  }

  private void readHelloBytes() throws IOException {
    int byteCount =
        client.getInputStream().read(hello, helloSizeBytes, hello.length - helloSizeBytes);
    if (byteCount <= 0) {
      throw new EOFException("the hello is incomplete or exceeds maxBytes=" + MAX_HELLO_BYTES);
    }
    helloSizeBytes += byteCount;
  }
}
