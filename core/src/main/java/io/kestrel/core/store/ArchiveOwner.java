package io.kestrel.core.store;

import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.genesis.Names;

/** The region of one network to which a store is assigned. */
public record ArchiveOwner(String regionName, Hash networkId) {
  public static final int MAX_TEXT_BYTES = Names.MAX_NAME_BYTES + 1 + 2 * Hash.SIZE;

  /** Returns the content of a store's {@code owner} object. */
  public String formatText() {
    return regionName + "@" + networkId;
  }

  /**
   * Returns why a store with the owner {@code text} is another's; empty if it is not. A store that
   * 0.4.0 assigned names no network.
   */
  public String describeMismatch(String text) {
    return text.equals(formatText()) || text.equals(regionName)
        ? ""
        : "has owner=%s, expected %s; each region of each network needs its own store"
            .formatted(text, formatText());
  }
}
