package io.kestrel.command.profile;

import io.kestrel.client.ClientSettings;
import io.kestrel.command.TimeoutOption;
import java.io.IOException;
import picocli.CommandLine.Mixin;

/** The options of a command that connects as a bank or an auditor. */
public final class ConnectionOptions {
  @Mixin private RegionOptions regionOptions;
  @Mixin private TimeoutOption timeoutOption;

  /** Opens a connection with the default settings, which the caller must close. */
  public ProfileConnection openConnection() throws IOException {
    return openConnection(ClientSettings.DEFAULT);
  }

  /** Opens a connection with {@code settings} and this command's timeout. */
  public ProfileConnection openConnection(ClientSettings settings) throws IOException {
    return new ProfileConnection(regionOptions.readProfile(), settings, timeoutOption);
  }
}
