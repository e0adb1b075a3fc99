package io.kestrel.storage;

import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.ConfigurationProof;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.DiskFile;
import io.kestrel.storage.disk.Frames;
import io.kestrel.storage.disk.RecordFile;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Reads the intact proofs of a {@link FileProofStore} without changing any file. */
final class ProofFileReader implements AutoCloseable {
  private record ProofId(int clusterId, long epoch) {}

  private final Map<ProofId, Long> offsets = new HashMap<>();
  private final @Nullable DiskFile file;
  private boolean hasDamage;
  private long listedEndOffset;

  /**
   * Locates the proofs within the first {@code maxBytes} of the file.
   *
   * @param readsAllProofs false to read only those that the file of locations does not list
   */
  ProofFileReader(Directory directory, boolean readsAllProofs, long maxBytes) {
    byte[] locations =
        readsAllProofs ? null : directory.readFile(FileProofStore.LOCATION_FILE_NAME);
    if (locations != null) {
      RecordFile.visitRecords(
          locations,
          record ->
              listedEndOffset =
                  FileProofStore.visitLocations(
                      record,
                      location ->
                          offsets.put(
                              new ProofId(location.clusterId(), location.epoch()),
                              location.fileOffset())));
    }
    file = directory.openForReading(FileProofStore.PROOF_FILE_NAME);
    long sizeBytes = file == null ? 0 : Math.min(maxBytes, file.getSize());
    hasDamage = (file == null ? 0 : file.getSize()) < listedEndOffset;
    for (long offset = listedEndOffset; offset < sizeBytes; ) {
      ByteReader frame = readFrame(offset);
      if (frame == null) {
        // The store appends behind a torn or damaged frame, whose length is unknown.
        hasDamage = true;
        offset++;
      } else {
        int frameBytes = Frames.HEADER_BYTES + frame.getRemaining();
        BatchHeader header = FileProofStore.decodeProof(frame).header();
        offsets.put(new ProofId(header.clusterId(), header.epoch()), offset);
        offset += frameBytes;
      }
    }
  }

  boolean hasDamage() {
    return hasDamage;
  }

  /** Returns whether the file reaches each proof before {@code configuration}. It reads none. */
  boolean hasProofsBefore(Configuration configuration) {
    long sizeBytes = file == null ? 0 : file.getSize();
    return sizeBytes >= listedEndOffset
        && LongStream.range(0, configuration.epoch())
            .allMatch(epoch -> offsets.containsKey(new ProofId(configuration.clusterId(), epoch)));
  }

  /** Returns the last intact proof that ends {@code epoch}, or null. It is not verified. */
  @Nullable ConfigurationProof findProof(int clusterId, long epoch) {
    Long offset = offsets.get(new ProofId(clusterId, epoch));
    ByteReader frame = offset == null ? null : readFrame(offset);
    return frame == null ? null : FileProofStore.decodeProof(frame);
  }

  @Override
  public void close() {
    if (file != null) {
      file.close();
    }
  }

  private @Nullable ByteReader readFrame(long offset) {
    return file == null ? null : Frames.read(file, offset, FileProofStore.MAX_PROOF_BYTES, offset);
  }
}
