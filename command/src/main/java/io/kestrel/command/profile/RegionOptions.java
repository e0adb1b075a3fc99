package io.kestrel.command.profile;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that select a {@link ClientProfile} and the region to connect to. */
public final class RegionOptions {
  @Mixin private ProfileOptions profileOptions;

  @Option(
      names = "--region",
      paramLabel = "NAME",
      description = "The region to connect to. Default: the profile's.")
  private @Nullable String region;

  public ClientProfile readProfile() {
    ClientProfile profile = profileOptions.readProfile();
    return region == null ? profile : profile.withRegion(region);
  }

  public boolean hasRegion() {
    return region != null;
  }
}
