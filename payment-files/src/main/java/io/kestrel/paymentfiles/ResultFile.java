package io.kestrel.paymentfiles;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.support.PartialFile;
import java.io.BufferedWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.apache.commons.io.FilenameUtils;

/** One run's result, which appears whole or not at all. */
final class ResultFile implements Closeable {
  private final Path file;
  private final PartialFile partialFile;
  private final Writer writer;

  ResultFile(Path file) throws IOException {
    this.file = file;
    partialFile = new PartialFile(file);
    writer =
        new BufferedWriter(
            new OutputStreamWriter(partialFile.openOutputStream(), UTF_8.newEncoder()));
  }

  /** Returns the default result file. NAME and NAME.CSV leave the usual one to a NAME.csv. */
  static Path deriveName(Path paymentFile, String extension) throws IOException {
    String name = paymentFile.toString();
    String baseName =
        FilenameUtils.getExtension(name).equalsIgnoreCase(extension)
            ? FilenameUtils.removeExtension(name)
            : name;
    Path sibling = Path.of(baseName + "." + extension);
    boolean isShared = Files.exists(sibling) && !Files.isSameFile(sibling, paymentFile);
    return Path.of((isShared ? name + ".result-2." : baseName + ".result.") + extension);
  }

  Writer getWriter() {
    return writer;
  }

  /**
   * Returns the file that has the result. One with a pending row replaces no other result, which
   * may have that row's final status.
   */
  Path publishResult(boolean hasPendingRow) throws IOException {
    writer.flush();
    Path pendingFile = Path.of(file + ".pending");
    Path target = hasPendingRow && file.toFile().length() > 0 ? pendingFile : file;
    partialFile.publishAs(target, StandardCopyOption.ATOMIC_MOVE);
    if (target.equals(file)) {
      Files.deleteIfExists(pendingFile);
    }
    return target;
  }

  @Override
  public void close() throws IOException {
    partialFile.close();
  }
}
