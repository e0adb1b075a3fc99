package io.kestrel.server.runtime;

import java.security.Security;

/**
 * The JVM's cache of look-ups, which by default keeps an address for 30 s and a failure for 10 s.
 */
public final class DnsCache {
  /** Names are resolved only for a new connection, and each dialer has a backoff. */
  private static final String TTL_SECONDS = "1";

  private DnsCache() {}

  /** Lets this process follow a changed address at once. Called before its first look-up. */
  public static void limitTtl() {
    Security.setProperty("networkaddress.cache.ttl", TTL_SECONDS);
    Security.setProperty("networkaddress.cache.negative.ttl", TTL_SECONDS);
  }
}
