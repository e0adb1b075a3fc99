package io.kestrel.cli.genesis;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.kestrel.command.OutputOptions;
import io.kestrel.command.PublicKeyConverter;
import io.kestrel.command.Table;
import io.kestrel.consensus.AgreementEngines;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.genesis.GenesisCluster;
import io.kestrel.protocol.genesis.GenesisVoter;
import io.kestrel.protocol.genesis.OperatorSet;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.genesis.SnapshotInterval;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import io.kestrel.server.config.MemberFile;
import io.kestrel.support.GenesisFile;
import io.kestrel.support.InputException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

/** {@code kestrel genesis}. It reads public data only, so no private key leaves its machine. */
@Command(
    name = "genesis",
    description =
        "Define a network from its first replicas' member files and its operators' public keys.",
    footer = {
      "%nRun 'kestrel init --first-voter' on each replica's machine and 'kestrel keygen' on each",
      "operator's. Copy the resulting genesis to every replica and client.",
      "%nExample:%n  kestrel genesis --name clearing --operator KEY1 --operator KEY2 members/*.toml"
    })
public final class GenesisCommand implements Callable<Integer> {
  private record Result(Path file, Hash networkId, List<String> regions, List<String> acceptors) {}

  @Option(
      names = "--name",
      required = true,
      paramLabel = "NAME",
      description = "The network's name.")
  private String name;

  @Option(
      names = "--operator",
      required = true,
      paramLabel = "KEY",
      description = "The public key of a network operator. Repeatable.")
  private List<String> operatorKeys;

  @Option(
      names = "--threshold",
      paramLabel = "COUNT",
      description = "How many network operators must sign a command. Default: a majority.")
  private @Nullable Integer threshold;

  @Option(
      names = "--region-operators",
      paramLabel = "REGION=[COUNT:]KEY,...",
      description =
          "A region's operators and threshold. Default: those of the network. Repeatable.")
  private Map<String, String> operatorsByRegion = new LinkedHashMap<>();

  @Option(
      names = "--preference",
      split = ",",
      paramLabel = "REGION",
      description =
          "The regions that coordinate first. The others follow in the order of the files.")
  private List<String> preferredRegions = new ArrayList<>();

  @Option(
      names = "--acceptors",
      split = ",",
      paramLabel = "REGION",
      description = "The regions that decide the order and count in a majority. Default: all.")
  private List<String> acceptorNames = new ArrayList<>();

  @Option(
      names = "--engine",
      paramLabel = "REGION=ENGINE",
      description =
          "A region's agreement engine. Default: "
              + AgreementEngines.DEFAULT_NAME
              + ". Repeatable.")
  private Map<String, String> engineByRegion = new LinkedHashMap<>();

  @Option(
      names = "--snapshot-entries",
      paramLabel = "COUNT",
      description = "The most entries between snapshots. Default: ${DEFAULT-VALUE}.")
  private long snapshotEntryCount = SnapshotInterval.DEFAULT.entryCount();

  @Option(
      names = "--snapshot-ms",
      paramLabel = "MS",
      description = "The longest time between snapshots. Default: ${DEFAULT-VALUE}.")
  private long snapshotMillis = SnapshotInterval.DEFAULT.durationMillis();

  @Option(
      names = "--output",
      paramLabel = "FILE",
      description = "The file to create. Default: ${DEFAULT-VALUE}.")
  private Path outputFile = Path.of("genesis.toml");

  @Parameters(
      arity = "1..*",
      paramLabel = "MEMBER_FILE",
      description = "The member.toml of each first voter.")
  private List<Path> memberFiles;

  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    Genesis genesis;
    try {
      genesis = createGenesis();
    } catch (IllegalArgumentException exception) {
      throw new InputException(exception);
    }
    GenesisFile.write(outputFile, genesis);
    Table table = new Table("REGION", "VOTERS", "F", "ENGINE", "OPERATORS", "ACCEPTOR");
    for (GenesisCluster cluster : genesis.getClusters()) {
      int voterCount = cluster.voters().size();
      table.addRow(
          cluster.name(),
          voterCount,
          Configuration.computeFaultTolerance(voterCount),
          cluster.engineName(),
          cluster.operators().threshold() + " of " + cluster.operators().keys().size(),
          genesis.listAcceptorNames().contains(cluster.name()) ? "yes" : "no");
    }
    List<String> regions = genesis.getClusters().stream().map(GenesisCluster::name).toList();
    output.print(
        new Result(outputFile, genesis.getNetworkId(), regions, genesis.listAcceptorNames()),
        "Wrote %s with network ID %s.%n%n%s".formatted(outputFile, genesis.getNetworkId(), table));
    return ExitCode.OK;
  }

  private Genesis createGenesis() {
    SequencedMap<String, List<GenesisVoter>> votersByRegion = readVoters();
    requireAmong("--preference", preferredRegions, votersByRegion.keySet());
    requireAmong("--region-operators", operatorsByRegion.keySet(), votersByRegion.keySet());
    requireAmong("--engine", engineByRegion.keySet(), votersByRegion.keySet());
    requireAmong("--engine", engineByRegion.values(), AgreementEngines.NAMES);
    for (String region : preferredRegions.reversed()) {
      votersByRegion.putFirst(region, requireNonNull(votersByRegion.get(region)));
    }
    OperatorSet networkOperators = createOperators(operatorKeys, threshold);
    List<GenesisCluster> clusters = new ArrayList<>();
    votersByRegion.forEach(
        (region, voters) -> {
          String operators = operatorsByRegion.get(region);
          clusters.add(
              new GenesisCluster(
                  region,
                  engineByRegion.getOrDefault(region, AgreementEngines.DEFAULT_NAME),
                  operators == null ? networkOperators : parseOperators(operators),
                  voters));
        });
    Genesis genesis =
        Genesis.create(
            name,
            Rules.LATEST,
            new SnapshotInterval(snapshotEntryCount, snapshotMillis),
            networkOperators,
            clusters);
    if (acceptorNames.isEmpty()) {
      return genesis;
    }
    requireAmong("--acceptors", acceptorNames, votersByRegion.keySet());
    requireAmong("--preference", preferredRegions, acceptorNames);
    return genesis.withAcceptors(acceptorNames);
  }

  private SequencedMap<String, List<GenesisVoter>> readVoters() {
    SequencedMap<String, List<GenesisVoter>> votersByRegion = new LinkedHashMap<>();
    for (Path file : memberFiles) {
      MemberFile memberFile = MemberFile.read(file);
      GenesisVoter voter = memberFile.toFirstVoter();
      requireValidKey(file + ": identity_key", voter.member().identityKey());
      voter.epochKeys().forEach(key -> requireValidKey(file + ": signing key", key));
      votersByRegion.computeIfAbsent(memberFile.region(), _ -> new ArrayList<>()).add(voter);
    }
    String defect =
        Member.findSharedAddress(
            votersByRegion.values().stream()
                .flatMap(List::stream)
                .map(GenesisVoter::member)
                .toList());
    if (defect != null) {
      throw new InputException(defect + "; run 'kestrel init' again for one of them");
    }
    return votersByRegion;
  }

  private static OperatorSet parseOperators(String text) {
    boolean hasThreshold = text.matches("[0-9]{1,3}:.*");
    int keysStart = hasThreshold ? text.indexOf(':') + 1 : 0;
    return createOperators(
        List.of(text.substring(keysStart).split(",", -1)),
        hasThreshold ? Integer.valueOf(text.substring(0, keysStart - 1)) : null);
  }

  private static OperatorSet createOperators(List<String> keys, @Nullable Integer threshold) {
    return new OperatorSet(
        requireNonNullElse(threshold, keys.size() / 2 + 1),
        keys.stream().map(GenesisCommand::parseOperatorKey).toList());
  }

  private static PublicKey parseOperatorKey(String text) {
    try {
      return requireValidKey("operator key", new PublicKeyConverter().convert(text));
    } catch (TypeConversionException exception) {
      throw new InputException("operator key=" + exception.getMessage(), exception);
    }
  }

  private static PublicKey requireValidKey(String parameter, PublicKey key) {
    if (!Ed25519.INSTANCE.isValidPublicKey(key)) {
      throw new InputException(parameter + "=" + key + " is not a valid Ed25519 public key");
    }
    return key;
  }

  private static void requireAmong(
      String option, Collection<String> values, Collection<String> choices) {
    for (String value : values) {
      if (!choices.contains(value)) {
        throw new InputException(
            "%s names \"%s\", expected one of: %s"
                .formatted(option, value, String.join(", ", choices)));
      }
    }
  }
}
