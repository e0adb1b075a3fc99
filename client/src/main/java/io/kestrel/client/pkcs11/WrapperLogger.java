package io.kestrel.client.pkcs11;

import java.lang.System.Logger.Level;
import java.util.Arrays;
import org.xipki.pkcs11.wrapper.Logger;

/** Forwards the PKCS#11 wrapper's log, which by default goes to the standard output. */
final class WrapperLogger implements Logger {
  private static final System.Logger LOGGER = System.getLogger("io.kestrel.client.pkcs11");

  private static void logMessage(Level level, String format, Object... arguments) {
    LOGGER.log(level, () -> format + " " + Arrays.toString(arguments));
  }

  @Override
  public void error(String format, Object... arguments) {
    logMessage(Level.ERROR, format, arguments);
  }

  @Override
  public void warn(String format, Object... arguments) {
    logMessage(Level.WARNING, format, arguments);
  }

  @Override
  public void info(String format, Object... arguments) {
    logMessage(Level.DEBUG, format, arguments);
  }

  /** Discards the message: this level traces the arguments of calls, including logins. */
  @Override
  public void debug(String format, Object... arguments) {}

  @Override
  public void trace(String format, Object... arguments) {}

  @Override
  public boolean isWarnEnabled() {
    return LOGGER.isLoggable(Level.WARNING);
  }

  @Override
  public boolean isInfoEnabled() {
    return LOGGER.isLoggable(Level.DEBUG);
  }

  @Override
  public boolean isDebugEnabled() {
    return false;
  }

  @Override
  public boolean isTraceEnabled() {
    return false;
  }
}
