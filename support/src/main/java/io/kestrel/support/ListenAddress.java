package io.kestrel.support;

import io.kestrel.protocol.membership.HostPort;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;

/**
 * A resolved address on which a command listens. A failed look-up or bind is an {@link
 * IOException}, never an {@link InputException}: a name can appear and a port can become free, so a
 * supervisor must restart the command.
 *
 * @param key the option or setting that has the value {@code hostPort}
 */
public record ListenAddress(String key, HostPort hostPort, InetSocketAddress socketAddress) {
  /** Starts a server on an address. */
  public interface Binder<T> {
    T bind(InetSocketAddress address) throws IOException;
  }

  public static ListenAddress resolveHost(String key, HostPort hostPort)
      throws UnknownHostException {
    InetSocketAddress address = new InetSocketAddress(hostPort.host(), hostPort.port());
    if (address.isUnresolved()) {
      throw new UnknownHostException(
          "%s=%s: unknown host, expected a name of this machine; check the name and DNS, or listen on 0.0.0.0"
              .formatted(key, hostPort));
    }
    return new ListenAddress(key, hostPort, address);
  }

  public boolean isLoopback() {
    return socketAddress.getAddress().isLoopbackAddress();
  }

  public <T> T bindSocket(Binder<T> binder) throws IOException {
    try {
      return binder.bind(socketAddress);
    } catch (IOException exception) {
      Throwable cause = exception.getCause() == null ? exception : exception.getCause();
      throw new IOException(
          "cannot listen on %s=%s (%s); choose a free port on an address of this machine"
              .formatted(key, hostPort, cause.getMessage()),
          exception);
    }
  }
}
