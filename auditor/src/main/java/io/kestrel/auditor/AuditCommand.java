package io.kestrel.auditor;

import io.kestrel.command.OutputOptions;
import io.kestrel.command.profile.ConnectionOptions;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

/** {@code kestrel audit}. */
@Command(
    name = "audit",
    description = {
      "Replay the ledger from the genesis and name the first bad position.",
      "Checks signatures, membership, unique IDs, results, currency totals and the Merkle root."
    },
    footer = {
      "%nExamples:",
      "  kestrel audit --profile auditor.toml",
      "  kestrel audit --genesis genesis.toml --data-directory lagos-1/data"
    })
public final class AuditCommand implements Callable<Integer> {
  @ArgGroup(exclusive = false, heading = "To read a disk instead of the profile's live network:%n")
  private @Nullable DataDirectoryOptions directoryOptions;

  @Mixin private ConnectionOptions connectionOptions;

  @Mixin private IncrementalAuditOptions auditOptions;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    try (LedgerSource source = openSource()) {
      AuditReport report =
          auditOptions.auditLedger(
              source, /* allowsKeyFindings= */ false, output, (_, _, proved) -> proved);
      output.print(Map.of("report", report), report.formatText());
      return ExitCode.OK;
    } catch (AuditFailure failure) {
      Map<String, Object> fields = new LinkedHashMap<>();
      fields.put("finding", failure.getFinding());
      fields.put("further_findings", failure.listFurtherFindings());
      Long checkedSize = failure.findCheckedSize();
      if (checkedSize != null) {
        fields.put("checked_size", checkedSize);
      }
      output.print(fields, String.valueOf(failure.getMessage()));
      return ExitCode.SOFTWARE;
    }
  }

  private LedgerSource openSource() throws IOException {
    return directoryOptions == null
        ? NetworkSource.open(connectionOptions)
        : DirectorySource.open(directoryOptions.readGenesis(), directoryOptions.getDataDirectory());
  }
}
