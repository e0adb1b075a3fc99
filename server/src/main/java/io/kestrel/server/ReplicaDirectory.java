package io.kestrel.server;

import io.kestrel.core.replica.Replica;
import io.kestrel.core.runtime.PinnedConfiguration;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.KeyFiles;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.file.DurableDirectories;
import io.kestrel.protocol.membership.Member;
import io.kestrel.server.config.MemberFile;
import io.kestrel.storage.DataOwnership;
import io.kestrel.storage.FileStorage;
import io.kestrel.support.InputException;
import io.kestrel.support.TomlValue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The directory of one replica: its identity key, its configuration and its data. */
public record ReplicaDirectory(Path path) {
  /** The epoch keys that a first voter generates. It registers further ones as it uses them. */
  public static final int FIRST_EPOCH_KEY_COUNT = 8;

  private static final String IDENTITY_KEY_FILE = "identity.key";
  private static final String DATA_DIRECTORY = "data";

  /**
   * What the operator chooses for a new replica.
   *
   * @param clusterId needed only in a region that is added after the genesis
   * @param genesisFile absolute, or relative to the replica's directory; it need not exist yet
   */
  public record Options(
      String region,
      @Nullable Integer clusterId,
      String name,
      String peerAddress,
      String apiAddress,
      @Nullable String metricsAddress,
      Path genesisFile,
      List<String> seedAddresses,
      @Nullable PinnedConfiguration pinnedConfiguration) {}

  public Path getConfigurationFile() {
    return path.resolve("replica.toml");
  }

  public Path getMemberFile() {
    return path.resolve("member.toml");
  }

  public Path getDataDirectory() {
    return path.resolve(DATA_DIRECTORY);
  }

  /**
   * Returns the member file if every file that {@link #initialize} would create exists, or null.
   *
   * @param identityKey the expected identity, or null for any
   * @throws InputException if the directory holds another replica than the arguments describe
   */
  public @Nullable MemberFile findInitialized(
      Options options, @Nullable PrivateKey identityKey, boolean isFirstVoter) throws IOException {
    if (!listReplicaFiles().stream()
        .filter(file -> isFirstVoter || !file.equals(getDataDirectory()))
        .allMatch(Files::exists)) {
      return null;
    }
    MemberFile existing = MemberFile.read(getMemberFile());
    Member member = existing.member();
    requireEqual("region", existing.region(), options.region());
    requireEqual("name", member.name(), options.name());
    requireEqual("peer_address", member.peerAddress(), options.peerAddress());
    requireEqual("api_address", member.apiAddress(), options.apiAddress());
    requireEqual(
        "identity_key",
        member.identityKey(),
        Ed25519.INSTANCE.derivePublicKey(
            identityKey == null
                ? KeyFiles.readPrivateKey(path.resolve(IDENTITY_KEY_FILE))
                : identityKey));
    if (isFirstVoter) {
      requireEqual("first_voter", existing.isFirstVoter(), true);
    }
    return existing;
  }

  private void requireEqual(String key, Object actual, Object expected) {
    if (!actual.equals(expected)) {
      throw new InputException(
          "%s describes a replica with %s=%s, expected %s; choose another directory"
              .formatted(getMemberFile(), key, actual, expected));
    }
  }

  /**
   * Creates the files of a new replica.
   *
   * <p>Only here does a data directory become able to vote without a restart nonce. That is safe
   * because its keys are new; a separate command could be run on the emptied disk of an old voter.
   *
   * @param epochKeys the keys of a cluster's first voter, or none for a replica that joins later
   */
  public MemberFile initialize(Options options, PrivateKey identityKey, List<PrivateKey> epochKeys)
      throws IOException {
    Member member =
        new Member(
            options.name(),
            Ed25519.INSTANCE.derivePublicKey(identityKey),
            options.peerAddress(),
            options.apiAddress());
    MemberFile memberFile =
        new MemberFile(
            options.region(),
            member,
            epochKeys.stream().map(Ed25519.INSTANCE::derivePublicKey).toList(),
            epochKeys.isEmpty() ? null : options.clusterId());
    requireUninitialized();
    DurableDirectories.createDirectories(path);
    // Of concurrent calls, only one creates this file.
    KeyFiles.writePrivateKey(path.resolve(IDENTITY_KEY_FILE), identityKey);
    try {
      writeOtherFiles(options, memberFile, epochKeys);
    } catch (IOException | RuntimeException exception) {
      deleteReplicaFiles();
      throw exception;
    }
    return memberFile;
  }

  private void writeOtherFiles(Options options, MemberFile memberFile, List<PrivateKey> epochKeys)
      throws IOException {
    if (memberFile.isFirstVoter()) {
      formatFirstVoter(epochKeys);
      DataOwnership.labelFirstVoter(getDataDirectory(), memberFile.member().identityKey());
    }
    Files.writeString(
        getConfigurationFile(),
        formatConfiguration(options),
        StandardOpenOption.CREATE_NEW,
        StandardOpenOption.SYNC);
    memberFile.write(getMemberFile());
    DurableDirectories.syncDirectory(path);
  }

  private List<Path> listReplicaFiles() {
    return List.of(
        path.resolve(IDENTITY_KEY_FILE),
        getConfigurationFile(),
        getMemberFile(),
        getDataDirectory());
  }

  /** Undoes a failed {@link #initialize}, which had found none of these files. */
  private void deleteReplicaFiles() throws IOException {
    for (Path file : listReplicaFiles().reversed()) {
      if (Files.exists(file)) {
        try (Stream<Path> paths = Files.walk(file)) {
          for (Path created : paths.toList().reversed()) {
            Files.delete(created);
          }
        }
      }
    }
  }

  private void requireUninitialized() {
    for (Path file : listReplicaFiles()) {
      if (Files.exists(file)) {
        throw new InputException(
            file + " exists, expected a directory without a replica; choose another directory");
      }
    }
  }

  private void formatFirstVoter(List<PrivateKey> epochKeys) {
    CompletableFuture<Void> durable = new CompletableFuture<>();
    try (FileStorage files =
        FileStorage.open(getDataDirectory(), Runnable::run, durable::completeExceptionally)) {
      files.getStorage().epochKeys().add(epochKeys);
      Replica.formatFirstVoter(files.getStorage(), () -> durable.complete(null));
      durable.join();
    }
  }

  private static String formatConfiguration(Options options) {
    StringBuilder text = new StringBuilder("# Paths are relative to this file.\n");
    appendString(text, "region", options.region());
    if (options.clusterId() != null) {
      text.append("cluster_id = ").append(options.clusterId()).append('\n');
    }
    appendString(text, "genesis_file", options.genesisFile().toString());
    appendString(text, "identity_key_file", IDENTITY_KEY_FILE);
    appendString(text, "data_directory", DATA_DIRECTORY);
    appendString(text, "peer_listen_address", options.peerAddress());
    appendString(text, "api_listen_address", options.apiAddress());
    if (options.metricsAddress() != null) {
      appendString(text, "metrics_listen_address", options.metricsAddress());
    }
    if (options.pinnedConfiguration() != null) {
      appendString(text, "pinned_configuration", options.pinnedConfiguration().toString());
    }
    String seeds =
        options.seedAddresses().stream().map(TomlValue::quote).collect(Collectors.joining(", "));
    return text.append("seed_addresses = [").append(seeds).append("]\n").toString();
  }

  private static void appendString(StringBuilder text, String key, String value) {
    text.append(key).append(" = ").append(TomlValue.quote(value)).append('\n');
  }
}
