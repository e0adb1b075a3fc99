package io.kestrel.core.health;

import java.util.Locale;

/** What is wrong with a replica. Its ordinal is part of the wire format. */
public enum Cause {
  NONE,
  SILENT,
  HUNG_DISK,
  RECOVERING,
  PAUSES,
  SLOW_DISK,
  PACKET_LOSS,
  LAGGING;

  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
