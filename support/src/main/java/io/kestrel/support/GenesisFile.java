package io.kestrel.support;

import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.genesis.GenesisCluster;
import io.kestrel.protocol.genesis.GenesisVoter;
import io.kestrel.protocol.genesis.OperatorSet;
import io.kestrel.protocol.genesis.Recovery;
import io.kestrel.protocol.genesis.RecoverySignatures;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.genesis.SnapshotInterval;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The TOML form of a {@link Genesis}. It holds public data only. The network ID is the hash of the
 * binary form, so comments and layout do not affect it; the file repeats it to expose an edit.
 */
public final class GenesisFile {
  /** The table of a proposed recovery with hints for its signers. It is no part of the genesis. */
  public static final String OLD_NETWORK_KEY = "old_network";

  private GenesisFile() {}

  /** Reads a genesis, or throws {@link InputException} with the file and the key at fault. */
  public static Genesis read(Path file) {
    Genesis genesis = readUnverified(file);
    try {
      if (genesis.findRecovery() != null) {
        RecoverySignatures.verifyThreshold(Ed25519.INSTANCE, genesis);
      }
    } catch (VerificationException exception) {
      throw new InputException(file + ": " + exception.getMessage(), exception);
    }
    return genesis;
  }

  /** Does the same, but accepts a recovery that its operators have yet to sign. */
  public static Genesis readUnverified(Path file) {
    return TomlValue.readFile(file, GenesisFile::parseGenesis);
  }

  /**
   * Creates {@code file}. It never replaces one, since a network cannot outlive its genesis. The
   * binary form goes beside it, with the extension {@code .bin}, for the SDK, which reads no TOML.
   */
  public static void write(Path file, Genesis genesis) throws IOException {
    Files.writeString(
        file, formatGenesis(genesis), StandardOpenOption.CREATE_NEW, StandardOpenOption.SYNC);
    String binaryName = String.valueOf(file.getFileName()).replaceFirst("\\.toml$", "") + ".bin";
    Files.write(file.resolveSibling(binaryName), genesis.toBytes());
  }

  private static Genesis parseGenesis(TomlValue root) {
    int version = root.getChild("version").getInt(1, Genesis.VERSION);
    boolean hasRulesVersion = version > 1;
    boolean hasAcceptors = version > 3;
    boolean hasRecovery = version == 3 || (hasAcceptors && !root.getChild("recovery").isMissing());
    List<String> keys =
        new ArrayList<>(
            List.of("version", "name", "network_id", "snapshot_interval", "operators", "regions"));
    if (hasRulesVersion) {
      keys.add("rules_version");
    }
    if (hasRecovery) {
      keys.addAll(List.of("recovery", OLD_NETWORK_KEY));
    }
    if (hasAcceptors) {
      keys.add("acceptors");
    }
    root.requireKeysAmong(keys);
    try {
      String name = root.getChild("name").getString();
      SnapshotInterval interval = parseSnapshotInterval(root.getChild("snapshot_interval"));
      OperatorSet operators = parseOperators(root.getChild("operators"));
      List<GenesisCluster> clusters =
          root.getChild("regions").getElements(1, ChainHeights.MAX_CLUSTER_COUNT).stream()
              .map(GenesisFile::parseCluster)
              .toList();
      Genesis genesis =
          hasRulesVersion
              ? Genesis.create(
                  name,
                  root.getChild("rules_version").getInt(Rules.V4, Rules.MAX_VERSION),
                  interval,
                  operators,
                  clusters)
              : new Genesis(name, interval, operators, clusters);
      if (hasAcceptors) {
        genesis =
            genesis.withAcceptors(
                root.getChild("acceptors").getElements(1, clusters.size()).stream()
                    .map(TomlValue::getString)
                    .toList());
      }
      if (hasRecovery) {
        genesis = genesis.withRecovery(parseRecovery(root.getChild("recovery")));
      }
      TomlValue networkId = root.getChild("network_id");
      networkId.require(
          networkId.getString().equals(genesis.getNetworkId().toString()),
          "the hash of the content, "
              + genesis.getNetworkId()
              + "; use an unedited copy of the file");
      return genesis;
    } catch (IllegalArgumentException exception) {
      throw new InputException(exception);
    }
  }

  private static Recovery parseRecovery(TomlValue value) {
    try {
      return ByteReader.decode(Base64.getMimeDecoder().decode(value.getString()), Recovery::decode);
    } catch (DecodeException exception) {
      throw new InputException(
          "recovery: %s; use an unedited copy of the file".formatted(exception.getMessage()),
          exception);
    }
  }

  private static String formatAcceptors(Genesis genesis) {
    return genesis.getTopology().hasNonAcceptors()
        ? genesis.listAcceptorNames().stream()
            .map(TomlValue::quote)
            .collect(Collectors.joining(", ", "acceptors = [", "]\n"))
        : "";
  }

  private static String formatRecovery(@Nullable Recovery recovery) {
    return recovery == null
        ? ""
        : "\n# Continues the first %d entries of network %s.\nrecovery = '''\n%s'''\n"
            .formatted(
                recovery.prefix().size(),
                recovery.previous().getNetworkId(),
                Base64.getMimeEncoder(100, new byte[] {'\n'}).encodeToString(recovery.toBytes()));
  }

  private static SnapshotInterval parseSnapshotInterval(TomlValue table) {
    table.requireKeysAmong(List.of("entries", "ms"));
    return new SnapshotInterval(
        table.getChild("entries").getLong(1, Long.MAX_VALUE),
        table.getChild("ms").getLong(1, Long.MAX_VALUE));
  }

  private static OperatorSet parseOperators(TomlValue table) {
    table.requireKeysAmong(List.of("threshold", "keys"));
    List<PublicKey> keys = parseKeys(table.getChild("keys"), OperatorSet.MAX_KEY_COUNT);
    return new OperatorSet(table.getChild("threshold").getInt(1, keys.size()), keys);
  }

  private static GenesisCluster parseCluster(TomlValue table) {
    table.requireKeysAmong(List.of("name", "engine", "operators", "voters"));
    List<TomlValue> voters =
        table
            .getChild("voters")
            .getElements(Configuration.MIN_VOTER_COUNT, Configuration.MAX_VOTER_COUNT);
    return new GenesisCluster(
        table.getChild("name").getString(),
        table.getChild("engine").getChoice(GenesisCluster.ENGINE_NAMES),
        parseOperators(table.getChild("operators")),
        voters.stream().map(GenesisFile::parseVoter).toList());
  }

  private static GenesisVoter parseVoter(TomlValue table) {
    table.requireKeysAmong(
        List.of("name", "identity_key", "peer_address", "api_address", "signing_keys"));
    return new GenesisVoter(
        parseMember(table),
        parseKeys(table.getChild("signing_keys"), GenesisVoter.MAX_EPOCH_KEY_COUNT));
  }

  public static Member parseMember(TomlValue table) {
    return new Member(
        table.getChild("name").getString(),
        parseKey(table.getChild("identity_key")),
        table.getChild("peer_address").getAddress(),
        table.getChild("api_address").getAddress());
  }

  public static List<PublicKey> parseKeys(TomlValue array, int maxCount) {
    return array.getElements(1, maxCount).stream().map(GenesisFile::parseKey).toList();
  }

  private static PublicKey parseKey(TomlValue value) {
    return value.parseString(PublicKey::parseHex, "a public key of 64 hexadecimal digits");
  }

  public static String formatGenesis(Genesis genesis) {
    StringBuilder text = new StringBuilder();
    text.append(
        """
        # The genesis of a Kestrel network. It is public. Any edit defines another network.
        version = %s
        %sname = %s
        network_id = "%s"
        snapshot_interval = { entries = %s, ms = %s }
        %s
        [operators]
        %s\
        """
            .formatted(
                genesis.getFormatVersion(),
                genesis.getFormatVersion() == 1
                    ? ""
                    : "rules_version = " + genesis.getRulesVersion() + "\n",
                TomlValue.quote(genesis.getName()),
                genesis.getNetworkId(),
                genesis.getSnapshotInterval().entryCount(),
                genesis.getSnapshotInterval().durationMillis(),
                formatAcceptors(genesis) + formatRecovery(genesis.findRecovery()),
                formatOperators(genesis.getOperators())));
    for (GenesisCluster cluster : genesis.getClusters()) {
      text.append(
          """

          [[regions]]
          name = %s
          engine = %s

          [regions.operators]
          %s\
          """
              .formatted(
                  TomlValue.quote(cluster.name()),
                  TomlValue.quote(cluster.engineName()),
                  formatOperators(cluster.operators())));
      cluster.voters().forEach(voter -> text.append(formatVoter(voter)));
    }
    return text.toString();
  }

  private static String formatVoter(GenesisVoter voter) {
    return "\n[[regions.voters]]\n%ssigning_keys = %s\n"
        .formatted(formatMember(voter.member()), formatKeys(voter.epochKeys()));
  }

  public static String formatMember(Member member) {
    return """
    name = %s
    identity_key = "%s"
    peer_address = %s
    api_address = %s
    """
        .formatted(
            TomlValue.quote(member.name()),
            member.identityKey(),
            TomlValue.quote(member.peerAddress()),
            TomlValue.quote(member.apiAddress()));
  }

  private static String formatOperators(OperatorSet operators) {
    return "threshold = "
        + operators.threshold()
        + "\nkeys = "
        + formatKeys(operators.keys())
        + "\n";
  }

  public static String formatKeys(List<PublicKey> keys) {
    return keys.stream()
        .map(key -> "  \"" + key + "\",\n")
        .collect(Collectors.joining("", "[\n", "]"));
  }
}
