package io.kestrel.storage.entries;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.DiskFile;
import io.kestrel.storage.disk.FileReplacement;
import io.kestrel.storage.disk.Frames;
import io.kestrel.storage.disk.RecordFile;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The Merkle nodes that no segment file holds, in memory and in one file: those above the segment
 * level (one per segment), and those of snapshots and range proofs, which stand in for missing
 * entries. All can be recomputed from a complete ledger. Thread-safe.
 */
public final class PinnedNodes implements AutoCloseable {
  private static final String FILE_NAME = "nodes";
  private static final String TEMPORARY_NAME = "nodes.incomplete";
  private static final int VERSION = 1;

  private record NodeId(int level, long index) {
    long getLastPosition() {
      return SegmentLayout.getLastPosition(level, index);
    }
  }

  private final Map<NodeId, Hash> nodes = new ConcurrentHashMap<>();
  private final Directory directory;

  /** Replaced only by a durable file, so a sync that still uses the old one loses nothing. */
  private volatile RecordFile file;

  PinnedNodes(Directory directory) {
    this.directory = directory;
    file = new RecordFile(directory, FILE_NAME, this::loadNode);
  }

  /** Returns the stored nodes of {@code level} by their index. It changes no file. */
  public static Map<Long, Hash> readLevel(Directory directory, int level) {
    Map<Long, Hash> nodesByIndex = new HashMap<>();
    try (DiskFile content = directory.openForReading(FILE_NAME)) {
      if (content != null) {
        var _ =
            RecordFile.visitFile(
                content,
                content.getSize(),
                reader -> {
                  Map.Entry<NodeId, Hash> node = decodeNode(reader);
                  if (node.getKey().level() == level) {
                    nodesByIndex.put(node.getKey().index(), node.getValue());
                  }
                });
      }
    }
    return nodesByIndex;
  }

  @Nullable Hash findNode(int level, long index) {
    return nodes.get(new NodeId(level, index));
  }

  synchronized void addNode(int level, long index, Hash hash) {
    NodeId id = new NodeId(level, index);
    if (!hash.equals(nodes.put(id, hash))) {
      file.append(createRecord(id, hash));
    }
  }

  /**
   * Drops the nodes that cover a position from {@code size} on, whose entry may yet be replaced.
   */
  void removeAbove(long size) {
    removeNodes(id -> id.getLastPosition() >= size);
  }

  /** Drops the nodes below the given one that cover a position from {@code firstPosition} on. */
  void removeDescendants(int level, long index, long firstPosition) {
    removeNodes(
        id ->
            id.level() < level
                && id.index() >>> (level - id.level()) == index
                && id.getLastPosition() >= firstPosition);
  }

  synchronized void addAbsentNodes(MerkleFrontier frontier, int minLevel) {
    frontier.forEachNode(
        (level, index, hash) -> {
          if (level >= minLevel && findNode(level, index) == null) {
            addNode(level, index, hash);
          }
        });
  }

  void sync() {
    file.sync();
  }

  @Override
  public void close() {
    file.close();
  }

  private synchronized void removeNodes(Predicate<NodeId> isRemoved) {
    if (nodes.keySet().removeIf(isRemoved)) {
      file.close();
      FileReplacement.replaceFile(directory, FILE_NAME, TEMPORARY_NAME, this::writeNodes);
      file = new RecordFile(directory, FILE_NAME, _ -> {});
    }
  }

  private void writeNodes(DiskFile target) {
    ByteWriter content = new ByteWriter();
    nodes.forEach(
        (id, hash) ->
            content.writeRaw(
                Frames.encode(content.getSize(), createRecord(id, hash)).toByteArray()));
    target.write(0, content);
  }

  private static Encodable createRecord(NodeId id, Hash hash) {
    return writer ->
        writer.writeByte(VERSION).writeByte(id.level()).writeLong(id.index()).write(hash);
  }

  private void loadNode(ByteReader reader) {
    Map.Entry<NodeId, Hash> node = decodeNode(reader);
    nodes.put(node.getKey(), node.getValue());
  }

  private static Map.Entry<NodeId, Hash> decodeNode(ByteReader reader) {
    reader.expectVersion("Merkle node", VERSION);
    return Map.entry(new NodeId(reader.readByte(), reader.readLong()), Hash.decode(reader));
  }
}
