package io.kestrel.server.runtime;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** This process's limit on open files, which the JVM raises to the hard limit as it starts. */
public final class OpenFileLimit {
  private OpenFileLimit() {}

  public static long readMaxFileCount() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
        ? system.getMaxFileDescriptorCount()
        : Long.MAX_VALUE;
  }
}
