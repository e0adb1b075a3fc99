package io.kestrel.client.state;

import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.ConfigurationProof;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.crypto.Sha256;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.file.AtomicFiles;
import io.kestrel.protocol.genesis.PinList;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.receipt.ConfigurationResolver;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;

/**
 * The configurations that a verifier has checked, kept in a directory so that it follows each epoch
 * only once. It is as trusted as the genesis file. Several processes may share it.
 *
 * <p>A cluster's subdirectory is named by the hash of the network ID and its first configuration,
 * so an invented region cannot replace a real one. Each segment file holds up to {@link
 * #SEGMENT_EPOCH_COUNT} consecutive configurations in gzip, which also checks their integrity.
 */
public final class MembershipArchive implements ConfigurationResolver {
  private static final int SEGMENT_EPOCH_COUNT = 256;

  /** Supplies the epochs that neither the archive nor the receipt file has. */
  @FunctionalInterface
  public interface ProofSource {
    /** Returns the verified proofs that lead from {@code trusted} to {@code lastEpoch}. */
    List<ConfigurationProof> fetchProofs(Configuration trusted, long lastEpoch);
  }

  private final Path directory;
  private final SigningContext signing;
  private final ProofSource source;
  private final PinList pins;

  public MembershipArchive(Path directory, SigningContext signing, ProofSource source) {
    this(directory, signing, source, new PinList(List.of()));
  }

  /** Creates an archive that follows no epoch before a pin, unless a receipt is older than that. */
  public MembershipArchive(
      Path directory, SigningContext signing, ProofSource source, PinList pins) {
    this.pins = pins;
    this.directory = directory;
    this.signing = signing;
    this.source = source;
  }

  @Override
  public Configuration resolveConfiguration(
      Configuration first, long epoch, List<ConfigurationProof> proofs) {
    if (epoch <= first.epoch()) {
      return first;
    }
    byte[] key = new ByteWriter().write(signing.networkId()).write(first).toByteArray();
    Path clusterDirectory =
        directory.resolve(HexFormat.of().formatHex(Sha256.getThreadDigest().digest(key)));
    try {
      List<Configuration> segment = readNearestSegment(clusterDirectory, first, epoch);
      Configuration pinned = pins.selectStart(first, epoch);
      if (segment.get(segment.size() - 1).epoch() < pinned.epoch()) {
        segment = new ArrayList<>(List.of(pinned));
      }
      while (segment.get(segment.size() - 1).epoch() < epoch) {
        extendSegment(segment, epoch, proofs);
        writeSegment(clusterDirectory, segment);
      }
      return segment.get((int) (epoch - segment.get(0).epoch()));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Replaces a full segment by the next one, which starts with its last configuration. */
  private void extendSegment(
      List<Configuration> segment, long epoch, List<ConfigurationProof> proofs) {
    Configuration trusted = segment.get(segment.size() - 1);
    if (segment.size() == SEGMENT_EPOCH_COUNT) {
      segment.subList(0, SEGMENT_EPOCH_COUNT - 1).clear();
    }
    long lastEpoch = Math.min(epoch, segment.get(0).epoch() + SEGMENT_EPOCH_COUNT - 1);
    List<ConfigurationProof> nextProofs =
        proofs.stream()
            .filter(
                proof ->
                    proof.header().epoch() >= trusted.epoch() && proof.header().epoch() < lastEpoch)
            .toList();
    if (ConfigurationProof.verifyChain(signing, trusted, nextProofs).epoch() != lastEpoch) {
      nextProofs = source.fetchProofs(trusted, lastEpoch);
    }
    if (nextProofs.size() != lastEpoch - trusted.epoch()) {
      throw new VerificationException(
          "proofCount=%d, expected one for each epoch from %d to %d"
              .formatted(nextProofs.size(), trusted.epoch(), lastEpoch - 1));
    }
    nextProofs.forEach(proof -> segment.add(proof.nextConfiguration()));
  }

  /** Reads the last segment that starts at or before {@code epoch}. */
  private static List<Configuration> readNearestSegment(
      Path clusterDirectory, Configuration first, long epoch) throws IOException {
    OptionalLong firstEpoch;
    try (Stream<Path> files = Files.list(Files.createDirectories(clusterDirectory))) {
      firstEpoch =
          files
              .map(file -> String.valueOf(file.getFileName()))
              .filter(Pattern.compile("[0-9]{1,18}").asMatchPredicate())
              .mapToLong(Long::parseLong)
              .filter(start -> start <= epoch)
              .max();
    }
    if (firstEpoch.isEmpty()) {
      return new ArrayList<>(List.of(first));
    }
    Path file = clusterDirectory.resolve(Long.toString(firstEpoch.getAsLong()));
    try (InputStream input =
        new GZIPInputStream(new ByteArrayInputStream(Files.readAllBytes(file)))) {
      return new ArrayList<>(
          ByteReader.decode(
              input.readAllBytes(),
              reader -> reader.readList(SEGMENT_EPOCH_COUNT, Configuration::decode)));
    } catch (ZipException | EOFException | DecodeException exception) {
      throw new FileSystemException(
          file.toString(),
          null,
          "not a valid membership segment: %s; delete it to follow its epochs again"
              .formatted(exception.getMessage()));
    }
  }

  private static void writeSegment(Path clusterDirectory, List<Configuration> segment)
      throws IOException {
    Path temporaryFile = clusterDirectory.resolve(UUID.randomUUID() + ".tmp");
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(bytes)) {
      output.write(new ByteWriter().writeList(segment).toByteArray());
    }
    Files.write(temporaryFile, bytes.toByteArray(), StandardOpenOption.CREATE_NEW);
    AtomicFiles.replaceFile(
        temporaryFile, clusterDirectory.resolve(Long.toString(segment.get(0).epoch())));
  }
}
