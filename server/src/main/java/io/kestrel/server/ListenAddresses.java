package io.kestrel.server;

import io.kestrel.protocol.membership.HostPort;
import io.kestrel.protocol.runtime.Diagnostics;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.UnknownHostException;
import java.util.Locale;

/** Turns the listen addresses of a configuration into bound sockets. */
final class ListenAddresses {
  interface Binder<T> {
    T bind(InetSocketAddress address) throws IOException;
  }

  private ListenAddresses() {}

  /** Binds an address whose host may be the name under which other machines know this one. */
  static <T> T bindAdvertised(
      String key, HostPort hostPort, Diagnostics diagnostics, Binder<T> binder) throws IOException {
    InetSocketAddress address = resolveAddress(key, hostPort);
    if (needsWildcard(hostPort.host(), address.getAddress())) {
      diagnostics.recordEvent(
          "listening_on_all_addresses",
          "%s=%s resolves to %s, where no other machine reaches this one",
          key,
          hostPort,
          address.getAddress().getHostAddress());
      address = new InetSocketAddress(hostPort.port());
    }
    return bindAddress(key, hostPort, address, binder);
  }

  /** Binds an address that must never be widened, because it has no authentication. */
  static <T> T bindExactly(String key, HostPort hostPort, Binder<T> binder) throws IOException {
    return bindAddress(key, hostPort, resolveAddress(key, hostPort), binder);
  }

  /**
   * A hosts file maps the machine's own name to 127.0.1.1, 127.0.0.1 or ::1, and behind NAT the
   * name has another machine's address. A loopback address beyond 127.0.0.0/16 is a deliberate
   * choice.
   */
  static boolean needsWildcard(String host, InetAddress address) throws IOException {
    if (NetUtil.createByteArrayFromIpAddressString(host) != null
        || ("." + host).toLowerCase(Locale.ROOT).endsWith(".localhost")) {
      return false;
    }
    return address.isLoopbackAddress()
        ? address.getAddress()[1] == 0
        : NetworkInterface.getByInetAddress(address) == null;
  }

  /** A failed look-up is no input error: the name server may be down, and a restart can succeed. */
  private static InetSocketAddress resolveAddress(String key, HostPort hostPort)
      throws IOException {
    InetSocketAddress address = new InetSocketAddress(hostPort.host(), hostPort.port());
    if (address.isUnresolved()) {
      throw new UnknownHostException(
          "%s=%s: unknown host, expected a name of this machine; check the name and DNS, or listen on 0.0.0.0"
              .formatted(key, hostPort));
    }
    return address;
  }

  private static <T> T bindAddress(
      String key, HostPort hostPort, InetSocketAddress address, Binder<T> binder)
      throws IOException {
    try {
      return binder.bind(address);
    } catch (IOException exception) {
      Throwable cause = exception.getCause() == null ? exception : exception.getCause();
      throw new IOException(
          "cannot listen on %s=%s (%s); choose a free port on an address of this machine"
              .formatted(key, hostPort, cause.getMessage()),
          exception);
    }
  }
}
