package io.kestrel.client.internal.session;

import io.kestrel.client.transport.FrameTransport;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The ports that every link and session of a connection uses.
 *
 * @param principals the connection's principals; any one authenticates the SDK's own calls
 */
public record SessionEnvironment(
    Scheduler scheduler,
    SigningContext signing,
    RandomGenerator random,
    FrameTransport transport,
    Diagnostics diagnostics,
    RetryBudget retryBudget,
    List<Principal> principals) {

  public Hash createNonce() {
    byte[] bytes = new byte[Hash.SIZE];
    random.nextBytes(bytes);
    return Hash.fromBytes(bytes);
  }

  public long getNowNanos() {
    return scheduler.getMonotonicNanos();
  }
}
