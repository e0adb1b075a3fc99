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
   * Returns whether the owner {@code text} names this region and, as 0.4.0 wrote it, no network.
   */
  public boolean needsClaim(String text) {
    return text.equals(regionName);
  }

  /** Returns why a store with the owner or claim {@code text} is another's; empty if it is not. */
  public String describeMismatch(String text) {
    return text.equals(formatText())
        ? ""
        : "has owner=%s, expected %s; each region of each network needs its own store"
            .formatted(text, formatText());
  }
}
