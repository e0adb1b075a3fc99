package io.kestrel.core.runtime;

import io.kestrel.protocol.membership.Member;
import java.util.function.Consumer;

/** Checks a member's advertised addresses with new connections. Used on the ordering thread. */
public interface AddressProber {
  /**
   * Checks that the peer address serves replicas and the API address serves clients, both under the
   * identity key of {@code member}. Calls exactly one callback, later and on the ordering thread.
   */
  void probeAddresses(Member member, Runnable onReached, Consumer<String> onFailed);
}
