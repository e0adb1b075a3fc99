package io.kestrel.auditor;

import org.jspecify.annotations.Nullable;

/** Something that correct replicas would not have recorded or stored, from {@code position} on. */
public record Finding(long position, String reason) {
  /** Returns a warning for an entry that voters have certified despite this finding. */
  public String formatWarning() {
    return "the certified entry at position=%d has a finding: %s".formatted(position, reason);
  }

  static @Nullable Finding selectEarlier(@Nullable Finding first, @Nullable Finding second) {
    return first == null || (second != null && second.position < first.position) ? second : first;
  }
}
