package io.kestrel.cli.client;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.ConflictingSignaturesException;
import io.kestrel.client.GroupProposal;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.file.PrivateFiles;
import io.kestrel.support.InputException;
import io.kestrel.support.PartialFile;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.function.Predicate;

/** Reads and writes the files in which banks pass a {@link GroupProposal} to each other. */
final class GroupFiles {
  /** Several times the size of the largest group. */
  private static final int MAX_FILE_BYTES = 2 << 20;

  private GroupFiles() {}

  /** Reads copies of one group, and merges their signatures. */
  static GroupProposal readProposal(List<Path> files) throws IOException {
    return readProposal(files, _ -> false);
  }

  /** Returns one copy despite signatures under two keys if {@code isHarmless} holds for those. */
  static GroupProposal readProposal(
      List<Path> files, Predicate<ConflictingSignaturesException> isHarmless) throws IOException {
    GroupProposal merged = null;
    for (Path file : files) {
      try {
        GroupProposal copy = GroupProposal.fromBytes(readBytes(file));
        copy.verifySignatures(new SigningContext(Ed25519.INSTANCE, copy.networkId()));
        merged = merged == null ? copy : merged.mergeSignatures(copy);
      } catch (IllegalArgumentException exception) {
        if (exception instanceof ConflictingSignaturesException conflict
            && isHarmless.test(conflict)) {
          return conflict.getProposal();
        }
        throw new InputException(file + ": " + exception.getMessage(), exception);
      }
    }
    return requireNonNull(merged);
  }

  static byte[] readBytes(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      byte[] bytes = input.readNBytes(MAX_FILE_BYTES + 1);
      if (bytes.length > MAX_FILE_BYTES) {
        throw new InputException(
            "%s has over %d bytes, expected a group".formatted(file, MAX_FILE_BYTES));
      }
      return bytes;
    }
  }

  /** Refuses an existing file, which may be the only record of a group that can still settle. */
  static void createFile(Path file, GroupProposal proposal) throws IOException {
    try (OutputStream output =
        PrivateFiles.openOutputStream(
            file, StandardOpenOption.CREATE_NEW, StandardOpenOption.SYNC)) {
      output.write(proposal.toBytes());
    }
  }

  /** Replaces {@code file} atomically, so that an interruption loses no earlier signature. */
  static void replaceFile(Path file, GroupProposal proposal) throws IOException {
    PartialFile.replaceContent(file, proposal.toBytes());
  }
}
