package io.kestrel.auditor;

import io.kestrel.command.CommandFailure;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.FileReplacement;
import io.kestrel.storage.disk.FileSystemDirectory;
import io.kestrel.storage.disk.Frames;
import io.kestrel.support.InputException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The files of an audit that grow with the ledger: a temporary directory, or one that keeps an
 * {@link AuditState}. An audit only adds to the files that the state names, so one that fails or is
 * interrupted leaves that state usable.
 */
final class AuditDirectory implements AutoCloseable {
  private static final String LOCK_FILE_NAME = "audit.lock";
  private static final String STATE_FILE_NAME = "audit.state";

  private final FileSystemDirectory files;
  private final boolean isTemporary;
  private final FileChannel lockFile;

  private AuditDirectory(Path path, boolean isTemporary) throws IOException {
    this.isTemporary = isTemporary;
    files = FileSystemDirectory.create(path);
    List<String> names = files.listFiles("");
    if (!names.contains(LOCK_FILE_NAME) && !Set.of("lost+found").containsAll(names)) {
      throw new InputException(
          "--state-directory=%s holds other files, expected an empty directory or an earlier audit's"
              .formatted(path));
    }
    lockFile =
        FileChannel.open(
            path.resolve(LOCK_FILE_NAME), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (lockFile.tryLock() == null) {
      lockFile.close();
      throw new InputException(
          "--state-directory=%s is in use; wait for the other audit".formatted(path));
    }
  }

  static AuditDirectory createTemporary(Path parent) throws IOException {
    return new AuditDirectory(
        Files.createTempDirectory(parent, "kestrel-audit-"), /* isTemporary= */ true);
  }

  static AuditDirectory openPersistent(Path path) throws IOException {
    return new AuditDirectory(path, /* isTemporary= */ false);
  }

  Directory getFiles() {
    return files;
  }

  /** Returns the last audit's state, or the initial one. */
  AuditState readState(Hash networkId) {
    byte[] content = files.readFile(STATE_FILE_NAME);
    if (content == null) {
      return AuditState.createInitial(networkId);
    }
    ByteReader body = Frames.decode(content, 0, 0);
    if (body == null) {
      throw createDamageFailure(STATE_FILE_NAME + " fails its checksum");
    }
    AuditState state = AuditState.decode(body);
    if (!state.networkId().equals(networkId)) {
      throw new InputException(
          "--state-directory=%s has networkId=%s, expected networkId=%s; use an empty directory"
              .formatted(files.path(), state.networkId(), networkId));
    }
    return state;
  }

  /** Replaces the state durably, unless the directory is temporary. */
  void writeState(Supplier<AuditState> state) {
    if (!isTemporary) {
      ByteWriter frame = Frames.encode(0, state.get());
      files.sync();
      FileReplacement.replaceFile(
          files, STATE_FILE_NAME, STATE_FILE_NAME + ".incomplete", file -> file.write(0, frame));
    }
  }

  CommandFailure createDamageFailure(String problem) {
    return new CommandFailure(
        "the audit's files in %s are damaged: %s; %s"
            .formatted(
                files.path(),
                problem,
                isTemporary
                    ? "choose a --temporary-directory that no other program cleans"
                    : "empty that directory to audit from position 0"));
  }

  @Override
  public void close() throws IOException {
    lockFile.close();
    if (isTemporary) {
      files.listFiles("").forEach(files::delete);
      Files.delete(files.path());
    }
  }
}
