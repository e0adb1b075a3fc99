package io.kestrel.cli.operator;

import io.kestrel.client.OperatorClient;
import io.kestrel.command.TimeoutOption;
import io.kestrel.command.profile.ClientProfile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.Map;

/** An operator's connections to any number of regions, each opened when first used. Thread-safe. */
public final class RegionSessions implements AutoCloseable {
  private final ClientProfile profile;
  private final TimeoutOption timeout;
  private final Map<String, OperatorSession> sessions = new LinkedHashMap<>();

  public RegionSessions(ClientProfile profile, TimeoutOption timeout) {
    this.profile = profile;
    this.timeout = timeout;
  }

  public OperatorClient getOperator(String region) {
    return getSession(region).getOperator();
  }

  synchronized OperatorSession getSession(String region) {
    return sessions.computeIfAbsent(region, this::openSession);
  }

  private OperatorSession openSession(String region) {
    try {
      return new OperatorSession(profile.withRegion(region), timeout);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public synchronized void close() {
    sessions.values().forEach(OperatorSession::close);
  }
}
