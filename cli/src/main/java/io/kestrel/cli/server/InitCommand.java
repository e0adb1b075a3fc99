package io.kestrel.cli.server;

import io.kestrel.command.AddressConverter;
import io.kestrel.command.OutputOptions;
import io.kestrel.core.runtime.PinnedConfiguration;
import io.kestrel.protocol.crypto.KeyFiles;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.server.ReplicaDirectory;
import io.kestrel.server.config.MemberFile;
import io.kestrel.support.InputException;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** {@code kestrel init}. */
@Command(
    name = "init",
    description = {
      "Create a replica's keys, configuration and data directory.",
      "Run it on the replica's own machine. Only member.toml, which is public, leaves it.",
      "If the directory already holds this replica, nothing changes."
    },
    sortOptions = false,
    footer = {
      "%nExample:",
      "  kestrel init --directory /var/lib/kestrel --region lagos --name lagos-1 --first-voter \\",
      "    --peer-address lagos-1.example.net:7100 --api-address lagos-1.example.net:7200"
    })
public final class InitCommand implements Callable<Integer> {
  private static final class PinConverter implements ITypeConverter<PinnedConfiguration> {
    @Override
    public PinnedConfiguration convert(String text) {
      try {
        return PinnedConfiguration.parse(text);
      } catch (IllegalArgumentException exception) {
        throw new TypeConversionException(exception.getMessage());
      }
    }
  }

  private record Result(PublicKey identityKey, Path configurationFile, Path memberFile) {}

  @Option(
      names = "--directory",
      required = true,
      paramLabel = "DIR",
      description = "Where to create the files.")
  private Path directory;

  @Option(names = "--region", required = true, paramLabel = "NAME", description = "The region.")
  private String region;

  @Option(
      names = "--name",
      required = true,
      paramLabel = "NAME",
      description = "The replica's name, unique in its region.")
  private String name;

  @Option(
      names = "--peer-address",
      required = true,
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description = "Where other replicas reach this one.")
  private String peerAddress;

  @Option(
      names = "--api-address",
      required = true,
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description = "Where clients reach this replica.")
  private String apiAddress;

  @Option(
      names = "--metrics-address",
      defaultValue = "127.0.0.1:7300",
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description = "Where to serve metrics and health checks. Default: ${DEFAULT-VALUE}.")
  private String metricsAddress;

  @Option(
      names = "--first-voter",
      description = "The replica is for the genesis or for 'region add', not for 'member add'.")
  private boolean firstVoter;

  @Option(
      names = "--identity-key-file",
      paramLabel = "FILE",
      description =
          "Copy this key instead of generating one: for a joiner, or after the loss of a disk.")
  private @Nullable Path identityKeyFile;

  @Option(
      names = "--genesis",
      paramLabel = "FILE",
      description =
          "The genesis, which need not exist yet. Default: genesis.toml in the directory.")
  private @Nullable Path genesisFile;

  @Option(
      names = "--seed",
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description = "A running replica's peer address, for when those of the genesis are gone.")
  private List<String> seedAddresses = new ArrayList<>();

  @Option(
      names = "--pin",
      paramLabel = "PIN",
      converter = PinConverter.class,
      description =
          "A recent configuration to trust, from 'member history'. It shortens the start.")
  private @Nullable PinnedConfiguration pinnedConfiguration;

  @Option(
      names = "--cluster-id",
      paramLabel = "ID",
      description = "The ID of a region that is not in the genesis; see 'region list'.")
  private @Nullable Integer clusterId;

  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    if (firstVoter && identityKeyFile != null) {
      // A first voter votes without a restart nonce, which is safe only for a new identity.
      throw new InputException(
          "--first-voter with --identity-key-file, expected only one; a first voter generates its"
              + " own key");
    }
    PrivateKey suppliedKey =
        identityKeyFile == null ? null : KeyFiles.readPrivateKey(identityKeyFile);
    Path genesisPath = genesisFile == null ? Path.of("genesis.toml") : genesisFile.toAbsolutePath();
    var options =
        new ReplicaDirectory.Options(
            region,
            clusterId,
            name,
            peerAddress,
            apiAddress,
            metricsAddress,
            genesisPath,
            seedAddresses,
            pinnedConfiguration);
    ReplicaDirectory replica = new ReplicaDirectory(directory);
    MemberFile existing = replica.findInitialized(options, suppliedKey, firstVoter);
    MemberFile memberFile =
        existing == null ? createReplica(replica, options, suppliedKey) : existing;

    PublicKey identityKey = memberFile.member().identityKey();
    output.print(
        new Result(identityKey, replica.getConfigurationFile(), replica.getMemberFile()),
        """
        %s replica %s with identity key %s.
        1. Pass %s to %s.
        2. Make sure that the genesis is at %s.
        3. Run: kestrel server --config %s
        """
            .formatted(
                existing == null ? "Created" : "Kept the unchanged",
                name,
                identityKey,
                replica.getMemberFile(),
                firstVoter
                    ? "'kestrel genesis' or 'kestrel region add'"
                    : "'kestrel spare approve', 'kestrel member add' or 'kestrel member replace'",
                directory.resolve(genesisPath),
                replica.getConfigurationFile()));
    return ExitCode.OK;
  }

  private MemberFile createReplica(
      ReplicaDirectory replica, ReplicaDirectory.Options options, @Nullable PrivateKey suppliedKey)
      throws IOException {
    SecureRandom random = new SecureRandom();
    List<PrivateKey> epochKeys =
        Stream.generate(() -> PrivateKey.generate(random))
            .limit(firstVoter ? ReplicaDirectory.FIRST_EPOCH_KEY_COUNT : 0)
            .toList();
    return replica.initialize(
        options, suppliedKey == null ? PrivateKey.generate(random) : suppliedKey, epochKeys);
  }
}
