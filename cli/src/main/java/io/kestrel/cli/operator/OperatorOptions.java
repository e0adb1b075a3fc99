package io.kestrel.cli.operator;

import io.kestrel.command.OutputOptions;
import io.kestrel.command.TimeoutOption;
import io.kestrel.command.profile.ClientProfile;
import io.kestrel.command.profile.RegionOptions;
import java.io.IOException;
import picocli.CommandLine.Mixin;

/** The options of every command that connects as an operator. */
final class OperatorOptions {
  @Mixin private RegionOptions regionOptions;
  @Mixin TimeoutOption timeout;
  @Mixin OutputOptions output;

  ClientProfile readProfile() {
    return regionOptions.readProfile();
  }

  boolean hasRegion() {
    return regionOptions.hasRegion();
  }

  OperatorSession openSession() throws IOException {
    return new OperatorSession(readProfile(), timeout);
  }
}
