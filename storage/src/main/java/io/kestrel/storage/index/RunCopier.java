package io.kestrel.storage.index;

import io.kestrel.core.store.ArchiveUnavailableException;
import io.kestrel.core.store.PositionRange;
import io.kestrel.core.store.RunManifest;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.command.IdRun;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.DiskFile;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Copies certified ID runs without a replica, and verifies each partition against its run's hash.
 */
public final class RunCopier {
  /**
   * Copies one run to a sink, or throws {@link VerificationException} if it lacks an intact copy.
   */
  public interface Source {
    void readRun(IdRun run, BiConsumer<RunManifest, IntFunction<byte[]>> sink);
  }

  private RunCopier() {}

  /** Returns the local runs of {@code directory}, which is only read. */
  public static Source createSource(Directory directory) {
    return (run, sink) -> {
      try (RunFile file =
          RunFile.open(
              directory,
              RunFileLayout.formatName(PositionRange.fromRun(run), RunFileLayout.LOCAL_SUFFIX))) {
        if (file == null || !file.getRun().equals(run)) {
          throw new VerificationException("no file has " + run);
        }
        sink.accept(file.manifest, file.reader::readPartition);
      }
    };
  }

  /** Copies each run from the first source that has it intact, if any. */
  public static void copyRuns(List<IdRun> runs, List<Source> sources, Directory target) {
    for (IdRun run : runs) {
      var _ = sources.stream().anyMatch(source -> copyRun(run, source, target));
    }
    target.sync();
  }

  private static boolean copyRun(IdRun run, Source source, Directory target) {
    PositionRange range = PositionRange.fromRun(run);
    String temporaryName = RunFileLayout.formatName(range, RunFileLayout.FETCHED_SUFFIX);
    try (DiskFile file = target.openForWriting(temporaryName)) {
      source.readRun(
          run,
          (manifest, partitions) -> {
            IntStream.range(0, manifest.getHeader().getPartitionCount())
                .parallel()
                .forEach(
                    partition ->
                        RunWriter.writeEncodedPartition(
                            file, manifest.getHeader(), partition, partitions.apply(partition)));
            RunWriter.writeManifest(file, manifest);
          });
    } catch (DecodeException | VerificationException | ArchiveUnavailableException _) {
      target.delete(temporaryName);
      return false;
    }
    target.rename(temporaryName, RunFileLayout.formatName(range, RunFileLayout.LOCAL_SUFFIX));
    return true;
  }
}
