package io.kestrel.server.runtime;

import java.util.Objects;

/** The version of the running software, from its jar's manifest. */
public final class SoftwareVersion {
  private SoftwareVersion() {}

  public static String getVersion() {
    return Objects.requireNonNullElse(
        SoftwareVersion.class.getPackage().getImplementationVersion(), "(unpackaged)");
  }
}
