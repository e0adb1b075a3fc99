package io.kestrel.auditor;

import io.kestrel.command.OutputOptions;
import io.kestrel.command.ProgressBar;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.merkle.TreeHead;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The options of every command that audits a ledger. */
public final class AuditOptions {
  @Option(
      names = "--checkpoint",
      paramLabel = "SIZE:ROOT",
      converter = TreeHeadConverter.class,
      description = "A trusted checkpoint that must be a prefix of the ledger. Repeatable.")
  private List<TreeHead> checkpoints = new ArrayList<>();

  @Option(
      names = "--temporary-directory",
      paramLabel = "DIR",
      description = "For about 70 bytes per transfer during the audit. Default: the system's.")
  private Path temporaryDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  /** Checks more than the entries, once those have passed. */
  interface FinalCheck {
    /**
     * Returns the configurations up to which proofs are verified, given those of earlier audits.
     */
    List<Configuration> checkResult(AuditReport report, Ledger ledger, List<Configuration> proved);
  }

  public List<TreeHead> getCheckpoints() {
    return checkpoints;
  }

  /** Audits {@code source}, or throws {@link AuditFailure}. */
  AuditReport auditLedger(
      LedgerSource source,
      @Nullable Path stateDirectory,
      boolean allowsKeyFindings,
      OutputOptions output,
      FinalCheck finalCheck)
      throws IOException {
    List<TreeHead> trusted = new ArrayList<>(checkpoints);
    trusted.addAll(source.listCheckpoints());
    try (AuditDirectory directory =
            stateDirectory == null
                ? AuditDirectory.createTemporary(temporaryDirectory)
                : AuditDirectory.openPersistent(stateDirectory);
        LedgerAuditor auditor =
            new LedgerAuditor(source.getGenesis(), trusted, directory, temporaryDirectory)) {
      if (allowsKeyFindings) {
        auditor.allowKeyFindings();
      }
      AuditReport report;
      try (ProgressBar progress = output.startProgressBar("audit")) {
        report = auditor.auditSource(source, progress);
      }
      auditor.saveState(
          finalCheck.checkResult(
              report, auditor.getLedger(), auditor.getPreviousState().provedConfigurations()));
      return report;
    }
  }

  static final class TreeHeadConverter implements ITypeConverter<TreeHead> {
    @Override
    public TreeHead convert(String text) {
      if (!text.matches("[0-9]{1,18}:[0-9a-fA-F]{64}")) {
        throw new TypeConversionException(
            "'" + text + "', expected a ledger size, a colon and a root of 64 hexadecimal digits");
      }
      String[] parts = text.split(":", 2);
      return new TreeHead(Long.parseLong(parts[0]), Hash.parseHex(parts[1]));
    }
  }
}
