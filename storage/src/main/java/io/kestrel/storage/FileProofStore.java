package io.kestrel.storage;

import io.kestrel.core.store.ConfigurationProofStore;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.ConfigurationProof;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.receipt.AdditionStatement;
import io.kestrel.protocol.receipt.Certified;
import io.kestrel.protocol.receipt.ProvenRange;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.DiskFile;
import io.kestrel.storage.disk.Frames;
import io.kestrel.storage.disk.RecordFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Configuration proofs in one append-only file, in any order. A second file lists the locations of
 * those that are durable, so that a start reads 16 bytes per proof and only the unlisted proofs.
 */
final class FileProofStore implements ConfigurationProofStore, AutoCloseable {
  static final String PROOF_FILE_NAME = "proofs";
  static final String LOCATION_FILE_NAME = "locations";
  private static final String ADDITION_FILE_NAME = "additions";
  private static final String TOPOLOGY_FILE_NAME = "topology";
  private static final int VERSION = 1;
  static final int MAX_PROOF_BYTES = 1 << 20;
  private static final long ABSENT = -1;

  record Location(int clusterId, int epoch, long fileOffset) implements Encodable {
    static Location decode(ByteReader reader) {
      return new Location(reader.readInt(), reader.readInt(), reader.readLong());
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeInt(clusterId).writeInt(epoch).writeLong(fileOffset);
    }
  }

  private final Directory directory;
  private final DiskFile proofFile;
  private final RecordFile locationFile;
  private final Object flushLock = new Object();
  private final Object additionLock = new Object();
  private final AtomicLong damageCount = new AtomicLong();

  // Guarded by this.
  private final Map<Integer, long[]> offsetsByCluster = new HashMap<>();
  private final List<Location> unlistedLocations = new ArrayList<>();
  private long endOffset;

  FileProofStore(Directory directory) {
    this.directory = directory;
    proofFile = directory.openForWriting(PROOF_FILE_NAME);
    long fileBytes = proofFile.getSize();
    locationFile =
        new RecordFile(
            directory,
            LOCATION_FILE_NAME,
            record ->
                endOffset = visitLocations(record, location -> loadLocation(location, fileBytes)));
    directory.sync();
    ByteReader frame;
    while ((frame = readFrame(endOffset)) != null) {
      int frameBytes = Frames.HEADER_BYTES + frame.getRemaining();
      recordAppend(decodeProof(frame), frameBytes);
    }
    // Intact proofs may follow a damaged one, so nothing is overwritten.
    endOffset = Math.max(endOffset, proofFile.getSize());
  }

  @Override
  public synchronized void add(ConfigurationProof proof) {
    if (!addUnlessConflicting(proof)) {
      throw new VerificationException(
          "the configuration proof of clusterId=%d epoch=%d conflicts with the stored one"
              .formatted(proof.header().clusterId(), proof.header().epoch()));
    }
  }

  /** The superseded proof stays in the file, as evidence. */
  @Override
  public synchronized boolean addOrReplace(ConfigurationProof proof) {
    boolean isConflicting = !addUnlessConflicting(proof);
    if (isConflicting) {
      appendProof(proof);
    }
    return isConflicting;
  }

  /** A damaged proof ends the list, and counts as missing from then on. */
  @Override
  public List<ConfigurationProof> read(int clusterId, long firstEpoch, int maxCount) {
    List<ConfigurationProof> proofs = new ArrayList<>();
    for (long epoch = firstEpoch; proofs.size() < maxCount; epoch++) {
      long offset = getOffset(clusterId, epoch);
      if (offset == ABSENT) {
        break;
      }
      ByteReader frame = readFrame(offset);
      if (frame == null) {
        setLocation(new Location(clusterId, (int) epoch, ABSENT));
        damageCount.incrementAndGet();
        break;
      }
      proofs.add(decodeProof(frame));
    }
    return proofs;
  }

  @Override
  public synchronized long findFirstMissingEpoch(int clusterId, long firstEpoch) {
    long[] offsets = getOffsets(clusterId);
    long epoch = firstEpoch;
    while (epoch >= 0 && epoch < offsets.length && offsets[(int) epoch] != ABSENT) {
      epoch++;
    }
    return epoch;
  }

  @Override
  public long getDamageCount() {
    return damageCount.get();
  }

  @Override
  public void addAdditionProof(Certified<AdditionStatement> proof) {
    appendRecord(ADDITION_FILE_NAME, proof);
  }

  @Override
  public List<Certified<AdditionStatement>> readAdditionProofs() {
    synchronized (additionLock) {
      return readAdditionProofs(directory);
    }
  }

  static List<Certified<AdditionStatement>> readAdditionProofs(Directory directory) {
    return readRecords(
        directory,
        ADDITION_FILE_NAME,
        reader -> Certified.decode(reader, AdditionStatement::decode));
  }

  @Override
  public void addTopologyEntry(ProvenRange range) {
    appendRecord(TOPOLOGY_FILE_NAME, range);
  }

  @Override
  public List<ProvenRange> readTopologyEntries() {
    synchronized (additionLock) {
      return readRecords(directory, TOPOLOGY_FILE_NAME, ProvenRange::decode);
    }
  }

  private void appendRecord(String fileName, Encodable record) {
    synchronized (additionLock) {
      try (RecordFile file = new RecordFile(directory, fileName, _ -> {})) {
        file.append(record);
      }
      directory.sync();
    }
  }

  private static <T> List<T> readRecords(
      Directory directory, String fileName, Function<ByteReader, T> decoder) {
    List<T> records = new ArrayList<>();
    byte[] content = directory.readFile(fileName);
    if (content != null) {
      RecordFile.visitRecords(content, reader -> records.add(decoder.apply(reader)));
    }
    return records;
  }

  @Override
  public void flush() {
    synchronized (flushLock) {
      List<Location> locations;
      long listedEndOffset;
      synchronized (this) {
        locations = List.copyOf(unlistedLocations);
        unlistedLocations.clear();
        listedEndOffset = endOffset;
      }
      if (!locations.isEmpty()) {
        proofFile.sync();
        locationFile.append(
            writer -> writer.writeByte(VERSION).writeLong(listedEndOffset).writeList(locations));
        locationFile.sync();
      }
    }
  }

  @Override
  public void close() {
    try (proofFile;
        locationFile) {
      flush();
    }
  }

  /** Two certificates of one header may have different signers, which is no conflict. */
  private boolean addUnlessConflicting(ConfigurationProof proof) {
    List<ConfigurationProof> stored = read(proof.header().clusterId(), proof.header().epoch(), 1);
    if (stored.isEmpty()) {
      appendProof(proof);
      return true;
    }
    return stored.getFirst().header().equals(proof.header())
        && stored.getFirst().nextConfiguration().equals(proof.nextConfiguration());
  }

  private void appendProof(ConfigurationProof proof) {
    ByteWriter frame = Frames.encode(endOffset, writer -> writer.writeByte(VERSION).write(proof));
    proofFile.write(endOffset, frame);
    recordAppend(proof, frame.getSize());
  }

  /**
   * Visits one record of the location file, and returns the offset up to which proofs are listed.
   */
  static long visitLocations(ByteReader reader, Consumer<Location> visitor) {
    reader.expectVersion("proof locations", VERSION);
    long listedEndOffset = reader.readLong();
    reader.readList(Integer.MAX_VALUE, Location::decode).forEach(visitor);
    return listedEndOffset;
  }

  /** A proof that a truncation has removed is missing at once, without a read. */
  private void loadLocation(Location location, long fileBytes) {
    setLocation(
        location.fileOffset() < fileBytes
            ? location
            : new Location(location.clusterId(), location.epoch(), ABSENT));
  }

  private void recordAppend(ConfigurationProof proof, int frameBytes) {
    Location location =
        new Location(
            proof.header().clusterId(), Math.toIntExact(proof.header().epoch()), endOffset);
    setLocation(location);
    unlistedLocations.add(location);
    endOffset += frameBytes;
  }

  private synchronized void setLocation(Location location) {
    long[] offsets = getOffsets(location.clusterId());
    if (location.epoch() >= offsets.length) {
      int oldLength = offsets.length;
      offsets = Arrays.copyOf(offsets, Math.max(location.epoch() + 1, 2 * oldLength));
      Arrays.fill(offsets, oldLength, offsets.length, ABSENT);
      offsetsByCluster.put(location.clusterId(), offsets);
    }
    offsets[location.epoch()] = location.fileOffset();
  }

  private synchronized long getOffset(int clusterId, long epoch) {
    long[] offsets = getOffsets(clusterId);
    return epoch >= 0 && epoch < offsets.length ? offsets[(int) epoch] : ABSENT;
  }

  private long[] getOffsets(int clusterId) {
    return offsetsByCluster.getOrDefault(clusterId, new long[0]);
  }

  private @Nullable ByteReader readFrame(long offset) {
    return Frames.read(proofFile, offset, MAX_PROOF_BYTES, offset);
  }

  static ConfigurationProof decodeProof(ByteReader frame) {
    frame.expectVersion("stored configuration proof", VERSION);
    return ConfigurationProof.decode(frame);
  }
}
