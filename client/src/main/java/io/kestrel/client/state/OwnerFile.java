package io.kestrel.client.state;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.file.DurableDirectories;
import io.kestrel.protocol.file.PrivateFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Detects concurrent appends of two machines to an {@link IdLog}, where the file system does not
 * share the {@link SenderLock} between them. Such appends can overwrite each other.
 *
 * <p>The file has the hash of the machine that appended last, and the number of changes of that
 * machine. It is read before and after each append, which needs only close-to-open consistency. A
 * process that dies or pauses between the two leaves one of the {@link AppendIntents}. Not
 * thread-safe.
 */
final class OwnerFile {
  private static final int CONTENT_BYTES = 2 * Integer.BYTES;

  private final Path path;
  private final ExtentFile extentFile;
  private final AppendIntents intents;
  private final int machineHash;

  /** The latest claim under which no append of an earlier claim was open. */
  private @Nullable ByteBuffer checkedClaim;

  OwnerFile(Path logPath, ExtentFile extentFile, AppendIntents intents, int machineHash) {
    this.intents = intents;
    this.path = logPath.resolveSibling(logPath.getFileName() + ".owner");
    this.extentFile = extentFile;
    this.machineHash = machineHash;
  }

  /** Runs {@code append}. If another machine's append may overlap it, the log becomes damaged. */
  void runAppend(StateLock.Task append) throws IOException {
    ByteBuffer claim = claimOwnership();
    if (!claim.equals(checkedClaim)) {
      intents.removeOtherIntents(claim.getLong(0), extentFile::recordLoss);
      checkedClaim = claim;
    }
    Path intent = intents.createIntent(claim.getLong(0));
    try {
      // A machine that claims the log after this read finds the intent.
      if (intent == null || readContent().equals(claim)) {
        append.run();
      }
    } finally {
      requireOwnership(claim);
      if (intent != null) {
        Files.deleteIfExists(intent);
      }
    }
  }

  /** Processes of one machine that claim concurrently write the same content. */
  private ByteBuffer claimOwnership() throws IOException {
    ByteBuffer content = readContent();
    if (content.getInt(0) == machineHash) {
      return content;
    }
    content.putInt(0, machineHash).putInt(Integer.BYTES, content.getInt(Integer.BYTES) + 1);
    DurableDirectories.createDirectories(requireNonNull(path.getParent()));
    try (FileChannel channel =
        FileChannel.open(
            path,
            Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE),
            PrivateFiles.FILE_PERMISSIONS)) {
      channel.write(content.duplicate());
    }
    return content;
  }

  private void requireOwnership(ByteBuffer claim) throws IOException {
    if (!readContent().equals(claim)) {
      extentFile.recordLoss();
      throw new FileSystemException(
          path.toString(),
          null,
          "another machine wrote to this state file concurrently, expected one state file per"
              + " machine");
    }
  }

  private ByteBuffer readContent() throws IOException {
    try {
      return ByteBuffer.wrap(Arrays.copyOf(Files.readAllBytes(path), CONTENT_BYTES));
    } catch (NoSuchFileException absent) {
      return ByteBuffer.allocate(CONTENT_BYTES);
    }
  }
}
