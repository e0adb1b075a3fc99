package io.kestrel.client.state;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link ClientState}, as its whole encoding, across restarts. Loading and saving may
 * block.
 */
public interface ClientStateStore {
  /** Returns the saved state, or null if there is none. */
  @Nullable ClientState load() throws IOException;

  /** Returns once {@code state}, or a later one, would survive a power loss. */
  void save(ClientState state) throws IOException;

  /**
   * Returns the sent IDs of this store's clients. By default they are in memory, and the state
   * carries a {@link SentIdFilter} of them across restarts.
   */
  default SentIds getSentIds() {
    return SentIds.createInMemory();
  }
}
