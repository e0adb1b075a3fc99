package io.kestrel.protocol.genesis;

import io.kestrel.protocol.file.InvalidFileException;
import io.kestrel.protocol.membership.HostPort;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Addresses that lead to some current replica of a region, however often its replicas are replaced.
 * They need no trust and are not part of the network ID, so operators can change them.
 */
public record BootstrapList(List<Region> regions) {
  public static final String FILE_NAME = "bootstrap.txt";
  private static final int MAX_LINE_COUNT = 256;

  /** One line of the file. A region may have several. */
  public record Region(String name, String apiAddress, @Nullable String peerAddress) {
    public Region {
      Names.validateName("region", name);
      Stream.of(apiAddress, peerAddress).filter(Objects::nonNull).forEach(HostPort::parse);
    }
  }

  public BootstrapList {
    regions = List.copyOf(regions);
  }

  /** Reads the file beside {@code genesisFile}. The list is empty if there is none. */
  public static BootstrapList readBeside(Path genesisFile) throws IOException {
    Path file = genesisFile.resolveSibling(FILE_NAME);
    List<String> lines =
        Files.exists(file) ? Files.readAllLines(file, StandardCharsets.ISO_8859_1) : List.of();
    List<Region> regions = new ArrayList<>();
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index).replaceFirst("(?s)#.*", "").strip();
      try {
        if (!line.isEmpty()) {
          regions.add(parseRegion(line));
        }
        if (regions.size() > MAX_LINE_COUNT) {
          throw new IllegalArgumentException(
              "expected at most " + MAX_LINE_COUNT + " lines with addresses");
        }
      } catch (IllegalArgumentException exception) {
        throw new InvalidFileException(
            file, "line %d: %s".formatted(index + 1, exception.getMessage()));
      }
    }
    return new BootstrapList(regions);
  }

  private static Region parseRegion(String line) {
    String[] fields = line.split("\\s+", -1);
    if (fields.length < 2 || fields.length > 3) {
      throw new IllegalArgumentException(
          "fieldCount=%d, expected REGION API_HOST:PORT [PEER_HOST:PORT]".formatted(fields.length));
    }
    return new Region(fields[0], fields[1], fields.length == 3 ? fields[2] : null);
  }

  public void writeBeside(Path genesisFile) throws IOException {
    List<String> lines = new ArrayList<>(List.of("# REGION API_HOST:PORT [PEER_HOST:PORT]"));
    for (Region region : regions) {
      lines.add(
          region.name
              + " "
              + region.apiAddress
              + (region.peerAddress == null ? "" : " " + region.peerAddress));
    }
    Files.write(genesisFile.resolveSibling(FILE_NAME), lines);
  }

  public List<String> listApiAddresses() {
    return regions.stream().map(Region::apiAddress).toList();
  }

  public List<String> listPeerAddresses() {
    return regions.stream().map(Region::peerAddress).filter(Objects::nonNull).toList();
  }
}
