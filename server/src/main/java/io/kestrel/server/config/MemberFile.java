package io.kestrel.server.config;

import io.kestrel.protocol.command.RegionOperation;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.genesis.GenesisVoter;
import io.kestrel.protocol.genesis.Names;
import io.kestrel.protocol.membership.Member;
import io.kestrel.support.GenesisFile;
import io.kestrel.support.InputException;
import io.kestrel.support.TomlValue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The public description of a replica, which its operator sends to whoever writes the genesis or
 * proposes its admission.
 *
 * @param signingKeys the first epoch keys of a first voter; empty for a replica that joins later
 * @param clusterId the ID that a first voter's region must get; null if the file does not tell
 */
public record MemberFile(
    String region, Member member, List<PublicKey> signingKeys, @Nullable Integer clusterId) {
  private static final int VERSION = 1;
  private static final int VERSION_WITH_CLUSTER_ID = 2;
  private static final List<String> KEYS =
      List.of(
          "version",
          "region",
          "cluster_id",
          "name",
          "identity_key",
          "peer_address",
          "api_address",
          "signing_keys");

  /** Throws {@link InputException} if a name is malformed, or an address cannot work. */
  public MemberFile {
    signingKeys = List.copyOf(signingKeys);
    try {
      Names.validateName("region", region);
      Names.validateMember(member);
      Names.validateNewAddresses(member);
    } catch (IllegalArgumentException exception) {
      throw new InputException(exception);
    }
  }

  public MemberFile(String region, Member member, List<PublicKey> signingKeys) {
    this(region, member, signingKeys, null);
  }

  public static MemberFile read(Path file) {
    return TomlValue.readFile(file, MemberFile::parse);
  }

  private static MemberFile parse(TomlValue root) {
    root.requireKeysAmong(KEYS);
    root.getChild("version").getInt(VERSION, VERSION_WITH_CLUSTER_ID);
    TomlValue clusterId = root.getChild("cluster_id");
    return new MemberFile(
        root.getChild("region").getString(),
        GenesisFile.parseMember(root),
        root.getChild("signing_keys")
            .readOrDefault(
                List.of(), keys -> GenesisFile.parseKeys(keys, GenesisVoter.MAX_EPOCH_KEY_COUNT)),
        clusterId.isMissing() ? null : clusterId.getInt(0, RegionOperation.MAX_CLUSTER_ID));
  }

  /** Returns whether the replica's data directory lets it vote in a cluster's first epoch. */
  public boolean isFirstVoter() {
    return !signingKeys.isEmpty();
  }

  /** Returns this replica as a first voter, or throws {@link InputException} if it is not one. */
  public GenesisVoter toFirstVoter() {
    if (!isFirstVoter()) {
      throw new InputException(
          "member %s has no signing_keys; create a region's first replicas with 'kestrel init --first-voter'"
              .formatted(member.name()));
    }
    return new GenesisVoter(member, signingKeys);
  }

  public void write(Path file) throws IOException {
    String text =
        "# The public description of a replica.\nversion = %s\nregion = %s\n%s%s%s"
            .formatted(
                clusterId == null ? VERSION : VERSION_WITH_CLUSTER_ID,
                TomlValue.quote(region),
                clusterId == null ? "" : "cluster_id = " + clusterId + "\n",
                GenesisFile.formatMember(member),
                isFirstVoter()
                    ? "signing_keys = " + GenesisFile.formatKeys(signingKeys) + "\n"
                    : "");
    Files.writeString(file, text, StandardOpenOption.CREATE_NEW, StandardOpenOption.SYNC);
  }
}
