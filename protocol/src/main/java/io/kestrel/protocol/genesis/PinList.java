package io.kestrel.protocol.genesis;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.file.InvalidFileException;
import io.kestrel.protocol.membership.Configuration;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BinaryOperator;

/**
 * Recent configurations of the genesis regions, which are trusted like the genesis. A new client or
 * replica verifies only the later epochs.
 */
public record PinList(List<Configuration> configurations) {
  public static final String FILE_NAME = "pins.txt";

  public PinList {
    configurations = List.copyOf(configurations);
  }

  /** Reads the file beside {@code genesisFile}. The list is empty if there is none. */
  public static PinList readBeside(Path genesisFile, Genesis genesis) throws IOException {
    Path file = genesisFile.resolveSibling(FILE_NAME);
    if (!Files.exists(file)) {
      return new PinList(List.of());
    }
    requireProtection(file, genesisFile);
    List<String> lines = Files.readAllLines(file, StandardCharsets.ISO_8859_1);
    List<Configuration> configurations = new ArrayList<>();
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index).replaceFirst("(?s)#.*", "").strip();
      try {
        if (!line.isEmpty()) {
          parseLine(line, genesis).ifPresent(configurations::add);
        }
      } catch (IllegalArgumentException | DecodeException exception) {
        throw new InvalidFileException(
            file,
            "line %d: %s; get the file from the operators again, or delete it"
                .formatted(index + 1, exception.getMessage()));
      }
    }
    return new PinList(configurations);
  }

  /** In a shared directory, a user who cannot replace the genesis can still add a file. */
  private static void requireProtection(Path file, Path genesisFile) throws IOException {
    if (!file.getFileSystem().supportedFileAttributeViews().contains("posix")) {
      return;
    }
    PosixFileAttributes attributes = Files.readAttributes(file, PosixFileAttributes.class);
    Path directory = requireNonNull(file.toAbsolutePath().getParent());
    if (attributes.permissions().contains(PosixFilePermission.OTHERS_WRITE)
        && !isWritableByOthers(genesisFile)) {
      throw new InvalidFileException(
          file, "any user can change it, but it is trusted like the genesis; run chmod o-w on it");
    }
    if (isWritableByOthers(directory) && !attributes.owner().equals(Files.getOwner(genesisFile))) {
      throw new InvalidFileException(
          file,
          "owner=%s, expected the owner of %s in a directory that any user can write; get it from the operators again, or move both"
              .formatted(attributes.owner().getName(), genesisFile));
    }
  }

  private static boolean isWritableByOthers(Path path) throws IOException {
    return Files.getPosixFilePermissions(path).contains(PosixFilePermission.OTHERS_WRITE);
  }

  /** Ignores a line of another network, such as the one before a recovery. */
  private static Optional<Configuration> parseLine(String line, Genesis genesis) {
    String[] fields = line.split("\\s+", -1);
    if (fields.length != 3) {
      throw new IllegalArgumentException(
          "fieldCount=%d, expected REGION NETWORK_ID CONFIGURATION".formatted(fields.length));
    }
    if (!fields[1].equals(genesis.getNetworkId().toString())) {
      return Optional.empty();
    }
    Configuration configuration =
        ByteReader.decode(Base64.getDecoder().decode(fields[2]), Configuration::decode);
    if (genesis.findClusterId(fields[0]) != configuration.clusterId()) {
      throw new IllegalArgumentException(
          "region=%.64s, expected the genesis region with clusterId=%d"
              .formatted(fields[0], configuration.clusterId()));
    }
    return Optional.of(configuration);
  }

  /**
   * Returns the newest pin of the cluster of {@code trusted} up to {@code epoch}, or {@code
   * trusted} if that is newer.
   */
  public Configuration selectStart(Configuration trusted, long epoch) {
    return configurations.stream()
        .filter(pin -> pin.clusterId() == trusted.clusterId() && pin.epoch() <= epoch)
        .reduce(trusted, BinaryOperator.maxBy(Comparator.comparingLong(Configuration::epoch)));
  }

  public String formatFile(Genesis genesis) {
    StringBuilder text =
        new StringBuilder(
            "# REGION NETWORK_ID CONFIGURATION. Protect this file like the genesis.\n");
    for (Configuration configuration : configurations) {
      text.append(
          "%s %s %s # epoch %d\n"
              .formatted(
                  genesis.getClusters().get(configuration.clusterId()).name(),
                  genesis.getNetworkId(),
                  Base64.getEncoder().encodeToString(configuration.toBytes()),
                  configuration.epoch()));
    }
    return text.toString();
  }
}
