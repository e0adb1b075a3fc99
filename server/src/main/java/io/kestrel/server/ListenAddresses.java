package io.kestrel.server;

import io.kestrel.protocol.membership.HostPort;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.support.ListenAddress;
import io.kestrel.support.ListenAddress.Binder;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.util.Locale;

/** Turns the listen addresses of a configuration into bound sockets. */
final class ListenAddresses {
  private ListenAddresses() {}

  /** Binds an address whose host may be the name under which other machines know this one. */
  static <T> T bindAdvertised(
      String key, HostPort hostPort, Diagnostics diagnostics, Binder<T> binder) throws IOException {
    ListenAddress address = ListenAddress.resolveHost(key, hostPort);
    if (needsWildcard(hostPort.host(), address.socketAddress().getAddress())) {
      diagnostics.recordEvent(
          "listening_on_all_addresses",
          "%s=%s resolves to %s, where no other machine reaches this one",
          key,
          hostPort,
          address.socketAddress().getAddress().getHostAddress());
      address = new ListenAddress(key, hostPort, new InetSocketAddress(hostPort.port()));
    }
    return address.bindSocket(binder);
  }

  /** Binds an address that must never be widened, because it has no authentication. */
  static <T> T bindExactly(String key, HostPort hostPort, Binder<T> binder) throws IOException {
    return ListenAddress.resolveHost(key, hostPort).bindSocket(binder);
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
}
