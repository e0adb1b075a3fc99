package io.kestrel.command.profile;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.ClientSettings;
import io.kestrel.client.RegionConnection;
import io.kestrel.client.Signer;
import io.kestrel.client.pkcs11.Pkcs11Uri;
import io.kestrel.command.key.FileKey;
import io.kestrel.command.key.KeyLocation;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.support.GenesisFile;
import io.kestrel.support.InputException;
import io.kestrel.support.TomlValue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A TOML file that says who a client is and where it connects. Paths are relative to the file.
 *
 * @param bankId null for an auditor or an operator
 * @param stateFile by default beside the profile: each command is a new process, whose reads could
 *     otherwise go backward
 */
public record ClientProfile(
    Path file,
    Path genesisFile,
    String region,
    KeyLocation key,
    @Nullable Integer bankId,
    int keyId,
    List<String> seedAddresses,
    Path stateFile,
    boolean skipsConsistencyProof) {
  private static final int MAX_SEED_COUNT = 64;
  private static final List<String> KEYS =
      List.of("genesis", "region", "key_file", "bank_id", "key_id", "seed_addresses", "state_file");

  /** Reads a profile, or throws {@link InputException} with the file and the key at fault. */
  public static ClientProfile read(Path file) {
    return TomlValue.readFile(file, root -> parse(root, file.toAbsolutePath()));
  }

  private static ClientProfile parse(TomlValue root, Path file) {
    Path directory = requireNonNull(file.getParent());
    root.requireKeysAmong(KEYS);
    TomlValue bankId = root.getChild("bank_id");
    TomlValue stateFile = root.getChild("state_file");
    return new ClientProfile(
        file,
        root.getChild("genesis").getPath(directory),
        root.getChild("region").getString(),
        parseKey(root.getChild("key_file"), directory),
        bankId.isMissing() ? null : bankId.getInt(0, Integer.MAX_VALUE),
        root.getChild("key_id").getInt(0, Integer.MAX_VALUE, 0),
        root.getChild("seed_addresses")
            .readOrDefault(
                List.of(),
                seeds ->
                    seeds.getElements(0, MAX_SEED_COUNT).stream()
                        .map(TomlValue::getAddress)
                        .toList()),
        stateFile.isMissing() ? Path.of(file + ".state") : stateFile.getPath(directory),
        /* skipsConsistencyProof= */ false);
  }

  private static KeyLocation parseKey(TomlValue value, Path directory) {
    if (!Pkcs11Uri.hasScheme(value.getString())) {
      return new FileKey(value.getPath(directory));
    }
    try {
      return KeyLocation.parse(value.getString(), directory);
    } catch (IllegalArgumentException exception) {
      // The errors of TomlValue quote the value, which may contain a PIN.
      throw new InputException("key_file: " + exception.getMessage(), exception);
    }
  }

  public ClientProfile withRegion(String regionName) {
    return new ClientProfile(
        file,
        genesisFile,
        regionName,
        key,
        bankId,
        keyId,
        seedAddresses,
        stateFile,
        skipsConsistencyProof);
  }

  public ClientProfile withMoreSeeds(List<String> addresses) {
    List<String> seeds = Stream.concat(seedAddresses.stream(), addresses.stream()).toList();
    return new ClientProfile(
        file, genesisFile, region, key, bankId, keyId, seeds, stateFile, skipsConsistencyProof);
  }

  ClientProfile withConsistencyProofSkipped(boolean isSkipped) {
    return new ClientProfile(
        file, genesisFile, region, key, bankId, keyId, seedAddresses, stateFile, isSkipped);
  }

  public Signer readSigner() throws IOException {
    return key.openSigner();
  }

  /** Returns the default file of the gateway's bearer token. */
  public Path getDefaultTokenFile() {
    return Path.of((key instanceof FileKey(Path keyFile) ? keyFile : file) + ".token");
  }

  /** Opens a connection to the profile's region, which the caller must close. */
  public RegionConnection openConnection(ClientSettings settings) {
    return openConnection(settings, builder -> builder.stateFile(stateFile));
  }

  /** Does the same without the state file, for a client that submits nothing. */
  public RegionConnection openStatelessConnection(ClientSettings settings) {
    return openConnection(settings, builder -> builder);
  }

  private RegionConnection openConnection(
      ClientSettings settings, UnaryOperator<RegionConnection.Builder> addState) {
    Genesis genesis = GenesisFile.read(genesisFile);
    LibraryPreloader.waitUntilLoaded();
    try {
      return addState
          .apply(RegionConnection.builder(genesis, region))
          .readFilesBeside(genesisFile)
          .seedAddresses(seedAddresses)
          .settings(settings)
          .skipConsistencyProof(skipsConsistencyProof)
          .open();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    } catch (IllegalArgumentException exception) {
      throw new InputException(exception);
    }
  }
}
