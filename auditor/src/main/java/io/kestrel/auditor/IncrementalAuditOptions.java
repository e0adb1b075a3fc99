package io.kestrel.auditor;

import io.kestrel.command.OutputOptions;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of a command whose audit can continue an earlier one. */
public final class IncrementalAuditOptions {
  @Mixin private AuditOptions audit;

  @Option(
      names = "--state-directory",
      paramLabel = "DIR",
      description =
          "Continue where the last audit with this directory ended, without rereading older"
              + " entries. It keeps about 35 bytes per transfer. Default: start at position 0.")
  private @Nullable Path stateDirectory;

  AuditReport auditLedger(
      LedgerSource source,
      boolean allowsKeyFindings,
      OutputOptions output,
      AuditOptions.FinalCheck finalCheck)
      throws IOException {
    return audit.auditLedger(source, stateDirectory, allowsKeyFindings, output, finalCheck);
  }
}
