package io.kestrel.cli.operator;

import io.kestrel.cli.server.ReplicaOption;
import io.kestrel.command.OutputOptions;
import io.kestrel.core.store.ArchiveOwner;
import io.kestrel.protocol.command.ArchiveLocation;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SetArchive;
import io.kestrel.server.config.ReplicaConfiguration;
import io.kestrel.storage.archive.ObjectStore;
import io.kestrel.storage.archive.ObjectStores;
import io.kestrel.support.GenesisFile;
import io.kestrel.support.InputException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

/** {@code kestrel archive}. */
@Command(
    name = "archive",
    description = "Keep a region's old history in a directory or an S3 bucket.",
    subcommands = {
      ArchiveCommand.Configure.class,
      ArchiveCommand.Disable.class,
      ArchiveStatusCommand.class
    })
public final class ArchiveCommand {
  private static final String LOCATION_DESCRIPTION =
      "An absolute directory, or https://HOST[:PORT]/BUCKET?region=NAME.";

  private record Initialization(String location, String region, boolean writeOnce) {}

  @Command(
      name = "init",
      description =
          "Assign an existing directory or bucket to a replica's region, with that replica's"
              + " credentials.",
      footer =
          "%nExample:%n  kestrel archive init /mnt/archive-lagos --config"
              + " /var/lib/kestrel/replica.toml")
  void initializeStore(
      @Parameters(
              paramLabel = "LOCATION",
              converter = LocationConverter.class,
              description = LOCATION_DESCRIPTION)
          ArchiveLocation location,
      @Mixin ReplicaOption replica,
      @Mixin OutputOptions output) {
    ReplicaConfiguration configuration = replica.readConfiguration();
    ObjectStore store =
        ObjectStores.createForDataDirectory(configuration.dataDirectory()).openStore(location);
    var owner =
        new ArchiveOwner(
            configuration.region(), GenesisFile.read(configuration.genesisFile()).getNetworkId());
    String text =
        Objects.requireNonNullElse(ObjectStores.assignStore(store, owner.formatText()), "");
    if (owner.needsClaim(text)) {
      if (ObjectStores.readClaim(store) == null && !store.listNames("segment-").isEmpty()) {
        throw new InputException(
            location
                + " has segments of a network that runs 0.4.0, expected an unused store. If that is"
                + " this network, the store needs no `archive init`.");
      }
      text = ObjectStores.claimStore(store, owner);
    }
    String mismatch = owner.describeMismatch(text);
    if (!mismatch.isEmpty()) {
      throw new InputException(location + " " + mismatch);
    }
    boolean isWriteOnce = store.isWriteOnce();
    output.print(
        new Initialization(location.text(), configuration.region(), isWriteOnce),
        "%s belongs to %s. %s"
            .formatted(
                location,
                owner.regionName(),
                isWriteOnce
                    ? "It is write-once."
                    : "Warning: this replica can replace or delete its objects. Make it write-once,"
                        + " or use --allow-mutable-store."));
  }

  /** A change that a region's operators approve. */
  abstract static class ArchiveChange extends GovernanceCommand {
    @Option(
        names = "--of-region",
        paramLabel = "NAME",
        description = "A pending region, instead of the one that the command connects to.")
    private @Nullable String targetRegion;

    @Override
    final Scope getScope(OperatorSession session) {
      return session.getScope(Objects.requireNonNullElse(targetRegion, session.getRegion()));
    }
  }

  @Command(
      name = "set",
      description =
          "Set a region's archive and retention. Another location is filled from position 0.",
      footer =
          "%nExample:%n  kestrel archive set /mnt/archive-lagos --region lagos --profile"
              + " operator.toml")
  static final class Configure extends ArchiveChange {
    @Parameters(
        paramLabel = "LOCATION",
        converter = LocationConverter.class,
        description = LOCATION_DESCRIPTION)
    private ArchiveLocation location;

    @Option(
        names = "--retained-entries",
        paramLabel = "COUNT",
        description = "How many of the newest entries each voter keeps. Default: ${DEFAULT-VALUE}.")
    private long retainedEntryCount = 40_000_000;

    @Option(
        names = "--allow-mutable-store",
        description = "Accept a store that one compromised replica could erase.")
    private boolean allowsMutableStore;

    @Override
    Operation createOperation(OperatorSession session) {
      return new SetArchive(location, retainedEntryCount, allowsMutableStore);
    }
  }

  @Command(
      name = "disable",
      description = "Make every voter of a region fetch and store the whole history again.",
      footer = "%nExample:%n  kestrel archive disable --region lagos --profile operator.toml")
  static final class Disable extends ArchiveChange {
    @Override
    Operation createOperation(OperatorSession session) {
      return SetArchive.NO_ARCHIVE;
    }
  }

  public static final class LocationConverter implements ITypeConverter<ArchiveLocation> {
    @Override
    public ArchiveLocation convert(String text) {
      try {
        return new ArchiveLocation(text);
      } catch (IllegalArgumentException exception) {
        throw new TypeConversionException(exception.getMessage());
      }
    }
  }
}
