package io.kestrel.client.state;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.codec.BigEndian;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.file.AtomicFiles;
import io.kestrel.protocol.file.DurableDirectories;
import io.kestrel.protocol.genesis.Genesis;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ClientState} in a file: its encoding, then a CRC-32C. A save merges with the file's
 * content under a lock and renames atomically, so several processes may share one file. Its {@link
 * SentIds} are in files beside it.
 */
public final class StateFile implements ClientStateStore {
  /** Ends a cycle of links, which the first access then reports. */
  private static final int MAX_LINK_COUNT = 40;

  private final Path path;
  private final StateLock lock;
  private final SentIds sentIds;

  public StateFile(Path path) {
    this.path = resolveLinks(path.toAbsolutePath());
    this.lock = new StateLock(getSibling(".lock"));
    this.sentIds = new SentIds(new IdLog(getSibling(".sent"), lock, IdMap.MERGE_EXECUTOR));
  }

  /** Unlike {@link Path#toRealPath}, this accepts a target that does not exist yet. */
  private static Path resolveLinks(Path path) {
    Path target = path;
    try {
      for (int count = 0; count < MAX_LINK_COUNT && Files.isSymbolicLink(target); count++) {
        target = target.resolveSibling(Files.readSymbolicLink(target));
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return target;
  }

  @Override
  public SentIds getSentIds() {
    return sentIds;
  }

  public AddedIdLog openAddedIds(Genesis genesis) {
    return new AddedIdLog(getSibling(".added-ids"), genesis);
  }

  @Override
  public @Nullable ClientState load() throws IOException {
    byte[] bytes;
    try {
      bytes = Files.readAllBytes(path);
    } catch (NoSuchFileException absent) {
      return null;
    }
    int length = bytes.length - Integer.BYTES;
    if (length < 0 || BigEndian.getInt(bytes, length) != computeChecksum(bytes, length)) {
      throw createDamageException("its checksum does not match");
    }
    try {
      return ByteReader.decode(Arrays.copyOf(bytes, length), ClientState::decode);
    } catch (DecodeException exception) {
      throw createDamageException(String.valueOf(exception.getMessage()));
    }
  }

  @Override
  public void save(ClientState state) throws IOException {
    Path directory = requireNonNull(path.getParent());
    DurableDirectories.createDirectories(directory);
    lock.runTask(
        () -> {
          ClientState stored = load();
          replaceContent(stored == null ? state : state.merge(stored));
        });
    DurableDirectories.syncDirectory(directory);
  }

  private void replaceContent(ClientState state) throws IOException {
    ByteWriter writer = new ByteWriter().write(state);
    writer.writeInt(computeChecksum(writer.getBuffer(), writer.getSize()));
    try (FileChannel channel = openSibling(".tmp")) {
      ByteBuffer buffer = ByteBuffer.wrap(writer.getBuffer(), 0, writer.getSize());
      while (buffer.hasRemaining()) {
        channel.write(buffer);
      }
    }
    AtomicFiles.replaceFile(getSibling(".tmp"), path);
  }

  private FileChannel openSibling(String suffix) throws IOException {
    return FileChannel.open(
        getSibling(suffix),
        StandardOpenOption.CREATE,
        StandardOpenOption.WRITE,
        StandardOpenOption.TRUNCATE_EXISTING);
  }

  private Path getSibling(String suffix) {
    return path.resolveSibling(path.getFileName() + suffix);
  }

  private static int computeChecksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }

  private IOException createDamageException(String cause) {
    return new FileSystemException(
        path.toString(),
        null,
        "not a valid client state file: %s; restore it, or delete it to verify from the genesis"
            .formatted(cause));
  }
}
