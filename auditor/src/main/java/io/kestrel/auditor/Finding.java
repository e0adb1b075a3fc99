package io.kestrel.auditor;

import org.jspecify.annotations.Nullable;

/** Something that correct replicas would not have recorded or stored, from {@code position} on. */
record Finding(long position, String reason) {
  static @Nullable Finding selectEarlier(@Nullable Finding first, @Nullable Finding second) {
    return first == null || (second != null && second.position < first.position) ? second : first;
  }
}
