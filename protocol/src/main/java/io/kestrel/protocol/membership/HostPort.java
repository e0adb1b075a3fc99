package io.kestrel.protocol.membership;

import java.net.InetAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.UnknownHostException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An unresolved network address.
 *
 * @param host a DNS name, an IPv4 address, or an IPv6 address without its brackets
 */
public record HostPort(String host, int port) {
  public static final String EXPECTED_FORM =
      "host:port with a port from 1 to 65535, such as 10.0.0.1:7100 or [::1]:7100";

  private static final int MAX_PORT = 65_535;
  private static final Pattern PATTERN =
      Pattern.compile("(?:([A-Za-z0-9._-]{1,253})|\\[([0-9A-Fa-f:.]{2,45})]):([1-9][0-9]{0,4})");

  private static final Pattern IPV4_ADDRESS =
      Pattern.compile("(0|[1-9][0-9]{0,2})(\\.(0|[1-9][0-9]{0,2})){3}");

  /** A number that resolvers read in different ways, or a name with a label that is too long. */
  private static final Pattern INVALID_NAME = Pattern.compile("[0-9.]+|.*[^.]{64}.*");

  private static final String INVALID_HOST =
      "expected an IP address, or a DNS name of letters, digits and inner hyphens";

  /**
   * Parses {@code host:port}.
   *
   * @throws IllegalArgumentException if {@code address} has another form
   */
  public static HostPort parse(String address) {
    Matcher matcher = PATTERN.matcher(address);
    if (!matcher.matches() || Integer.parseInt(matcher.group(3)) > MAX_PORT) {
      throw new IllegalArgumentException("address=" + address + ", expected " + EXPECTED_FORM);
    }
    String host = matcher.group(1) != null ? matcher.group(1) : matcher.group(2);
    return new HostPort(host, Integer.parseInt(matcher.group(3)));
  }

  /** Returns why no other machine can ever connect to this address, or null if one may. */
  public @Nullable String findConnectionDefect() {
    try {
      // gRPC applies this check of the syntax.
      URI uri = new URI(null, null, host, port, null, null, null);
      if (!host.contains(":") && !IPV4_ADDRESS.matcher(host).matches()) {
        return INVALID_NAME.matcher(host).matches() ? INVALID_HOST : null;
      }
      InetAddress literal = InetAddress.getByName(uri.getHost());
      return literal.isAnyLocalAddress()
              || literal.isMulticastAddress()
              || host.equals("255.255.255.255")
          ? "it names no single machine, expected an address at which others reach this one"
          : null;
    } catch (URISyntaxException | UnknownHostException exception) {
      return INVALID_HOST;
    }
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
